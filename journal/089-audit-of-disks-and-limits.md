# 89. An audit of failing disks and of limits

*2027-01-05.*

Someone who wrote none of the system recorded its clients with a program of their own, which shares no code with [the two checkers](027-history-checkers.md).

## What was checked
Mounts at both sites and a centre, both gateways, and the commands worked on a real grid, with warm caches, `grace` at 3 s and `store_gone_after` at 8 s.

| promise | how |
|---|---|
| an unflagged answer is current, by name too | contents, appends, sizes, times, attributes, links, listings, exchanged directories and absent names, each changed by one client after another |
| a read is one whole save; a refused change changes nothing; a failed one undoes no later one | the same record |
| only the errors and flags that the fault allows; a lock has one holder | the same record, and a counter |
| `status` says no more than is true | the moment that it said "safe at both sites", the other site was killed and every confirmed new file was read |
| nothing is destroyed on a guess | both of a file's disks were swapped out for longer than `store_gone_after`, and put back; open, deleted files; the trash |
| one user cannot stop another | one flooded the centre's mount with saves, locks, holes and look-ups, through a failover |
| rights and quotas hold | `chmod` against warm caches, and a project filled from three mounts, through failovers |

The faults were kills, pauses, wipes, rollbacks and cuts, the centre's too, and disks that failed, hung, filled, turned read-only, rotted,
were swapped, or lost their packs. In all there were 617,938 calls, through 29 stories of 195 steps, and 23 readings of all the new files.

Tokens, mappings, power cuts and clocks were not tried, nor were the marks on single files.

## What was found
**No confirmed file was lost, and no answer was wrong.**

- A primary with a full disk handed over to itself again and again, and writes stalled until it had room. Its standby had lately resigned over a hung disk, and was
  still letting others go first. Fixed: *sim* `TestAFullPrimaryHandsOverToAServerWhoseDiskHungLately`.
- [Since fixed](018-hung-stores-and-slow-links.md#a-disk-that-hangs-under-a-live-store): when a store's disk hangs and its process does not, reads that have gone to it wait 21 s, though the other copy is sound, and `status` says
  that all is safe for 20 s. A failing or read-only disk showed within 1.3 s.
- Not explained: after the primary and a store were restarted with rot, some calls took 5.2 s, of which the failover was 1.9.
- A slip in the recorder left the centre's mount paused for 12 minutes. Two of its reads then failed, and two of six open, deleted files were gone. That fits
  `session_autoclose`, but the record does not say whose files they were. With the intended pause of 10 s all six were kept.

Beside the audit, [elections could go on for ever on slow disks](088-elections-on-slow-disks.md).

## Are the changed fault tests as strict?
Each was compared with what it replaced.

| test | verdict |
|---|---|
| the simulation's import keeps the receiver's own full disk | as strict: the model was wrong |
| the pattern for crashes in logs | as strict: every caught panic is logged in words that it matches |
| the sessions' manager | had lost its look at an unreported session after `session_timeout`; restored |
| `test/longcut`, `test/disks/damage_test.go` | new, and unchanged since |
| the database's harm to any file | stricter. It must now really compare a checkpoint, and no longer trips over a table that has just been begun |
| a minute for each of an attacker's exchanges | weaker, and it hid a real stall. It had already been put back |
| a truncation as a change of its own | allows only what a local disk does |
| the table of faults, and the judge of `twinfs check` | the same steps, waits and allowances, and more rules |
| the second checker | had lost its limit of a minute for 2,000 changes, and excused errors in the first half of `stale-site-returns`; both restored |

One difference stays. After a fault the second checker now waits for every node to be up, as the documents tell operators to, before it kills the other site.
`TestTheStatusDoesNotCallAWipedSiteSafe` still trusts the bare count of single-site files.
