# 40. Counting usage, and keeping deleted files

*2027-01-04.*

Usage had to equal a recount after any failover, and the sequencer, which bounds the main job, had little to spare.
The options that were not taken were reasoned, not measured.

## Counts

**In the change's own transaction.** Sums kept in the primary's memory would cost no keys, but need a scan at each
promotion. Instead an inode remembers what it counted for when it was read, and `store` books the difference. No rule
mentions quotas, so none can forget them. Only the net effect is judged: a rename reads no account, and replacing a
file with a smaller one works over the limit. Limits share the usage's key, so counting and checking is one read.

**One key for each of user, group and project.** One key for the triple would save a read or two, but a limit would
then need a sum over many keys.

**A mark for "no more files".** [Early creates](037-asynchronous-creates.md) are answered from a look-up, so over the quota
`open` would have succeeded and `close` failed. A look-up must not wait for a hot key, so it reads a mark that changes
only when the limit is reached or left.

**Deleted files count only when known to be open.** Counting them until they are reclaimed is simpler, but someone who
deleted files to make room would be refused for another half minute. Never counting them lets anyone hide data in a
file that has no name.

## Projects

Each inode carries its project's number, as in XFS; climbing to the project's top directory at each save would cost a
read for every level. To number a new project's files, the primary works through a queue of directories, 128 entries a
step, and a rename keeps the queue's invariant by itself. 100,501 files took 3.4 s, with the primary killed on the
way. `du` then took 0.03 s.

We expected `mv` to copy a directory's data on `EXDEV`, and wrote a test that relied on it. GNU `mv` tries `rename` again
for each file inside, so letting single files cross makes the move cheap.

## The trash

A deleted inode stays where it is, with one key ordered by project and time in place of the orphan's key. Expiry reads
only what is due. Moving files to a hidden directory would have needed unique names, permissions of its own, and a
record of the old path; the inode's last name and parent already are that record. The price is that listing a path
reads its project's whole trash: 1.0 s for 100,501 files. Restoring them took 4.3 s, and removing them 3.5 s.

## Cost

`go test ./internal/meta/namespace -bench 'CreateAndSave|Remove'`, with a record for each change. In a grid, up to 64 changes
share a record, and so one write of each account.

| | create and save: gets, puts, bytes, allocations | remove: the same |
|---|---|---|
| before quotas | 17, 8, 238, 140 | 10, 6, 149, 66 |
| no project | 19, 10, 290, 148 | 12, 8, 200, 73 |
| in a project | 20, 11, 317, 152 | 14, 9, 228, 79 |
| with the trash on | 20, 11, 323, 152 | 14, 9, 268, 78 |

On a whole grid, `twinfs bench --workers 512 --dirs 64 --files 60000` and then `twinfs rm -r`, twice each:

| | the primary's µs of processor: save and read back | remove | saves a second |
|---|---|---|---|
| before quotas | 205, 217 | 67, 65 | 7,736, 5,891 |
| no project | 233, 212 | 65, 67 | 5,662, 7,160 |
| in a project, with the trash on | 200, 210 | 73, 69 | 7,587, 6,727 |

The machine's load was between 30 and 170 on 32 cores. Runs of one build differ by more than the builds do, so this
shows no large cost, and could not show one of 5%.
