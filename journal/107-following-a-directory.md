# 107. Following a directory

*2027-01-05.*

**Problem.** Each user, membership and mapping took a command. For 40,000 users with a group each, three more groups and one centre, that is 240,000 commands.

**Whose numbers?** Keeping the directory's uids on the grid is simplest, and is what NFS does. But directories reuse uids, and thirty centres disagree about them. So the grid
numbers accounts as before, and the directory's numbers become a centre's map.

**Who is the same person?** By name, a newcomer called `ada` gets the old one's files. By uid, so does whoever gets 1001. So an account records its entry's id, which in LDAP is
`entryUUID`. That also makes a rename a rename, and lets the grid give a returning entry its old number, which turns a wrong filter from a disaster into an outage. A file has no id. We use name and
number together, and never give a number back, since `useradd` reuses both.

**How to send it?**

- One transaction is all or nothing, but is larger than a record may be, and would stop the sequencer for seconds.
- Batches need a size, a limit, and a way to fail in part. One recall would hold up a whole batch.
- One change for each account, 256 in flight. The sequencer already packs changes into records and takes people in turn. We took this, and did not build the others.

A plan is a function of the directory and the grid, so there is no progress to store. Its stages take rights away first. Swapped names, and a group that is replaced while it is
somebody's primary group, would each have needed a case of its own; one rule covers both, that an account whose name is wanted is first renamed aside. A test interrupts random plans at random points.

**Measured,** three times on new grids at 9 ms, from the far site, with OpenLDAP over TLS, on a machine that was busy with other work: 40,000 users, 42,000 groups, 120,000 memberships and 81,000 mappings.
Another user saved small files throughout.

| | seconds | the other user's median save, ms | their slowest, ms |
|---|---|---|---|
| no sync | | 15, 12, 13 | 31, 23, 30 |
| the first | 12.6, 10.6, 15.2 | 14, 13, 16 | 31, 33, 52 |
| with nothing to do | 2.6, 2.9, 3.2 | 12, 13, 13 | 24, 33, 29 |
| the first, with the index of members (below), and the machine busier | 17.1, 14.1, 15.3 | 16, 14, 15 | 42, 37, 57 |

**What else did not scale.**

- Every mount at a centre fetched its whole map every 10 s. The map now has a version, and an unchanged one costs one small reply.
- `ls -l` and `quota` read every user and group. They now ask by number. After 32 owners `ls` reads the table after all, since the homes' directory would otherwise cost 80,000 round trips.
- Removing a group read every user, on the sequencer, and each departing user has a group. Members now have an index.
- Removing a centre or a large group was one transaction. The commands now empty it first.
- That first run writes 21 MB to the audit log, whose files were 16 MiB. They are now 64.

**Names in the audit log** are looked up by the log's own goroutine. The one that answers a change also confirms everyone's saves, and a path can cost a disk read for each directory.
The price is that a line has the name as it was a moment later.
