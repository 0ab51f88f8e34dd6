# 86. A review of the stores, the catalog and repair

*2027-01-05.*

Random faults of disks had stopped finding anything. So someone who wrote none of these parts read them from end to end,
asked of each record and each message "what if it is old?", and wrote a test for each suspicion.

## Found and fixed

| story | what happened | the rule now |
|---|---|---|
| a copy rots or is removed between its receipt and its commit | the store said so, the catalog had no file to tell, and `close` counted the copy | damage marks an orphan too, and a finding has the newest copies compared at once |
| a reclaimed pack is put back, and later the index is rebuilt | the copies were taken back, and then obeyed their old deletions | what is put back moves to the head of the log |
| the pack that is put back has rot in it | it displaced the good copies, which were then reclaimed | its bytes are checked, and replace only damaged copies |
| the sync of a deletion fails | the copy could be taken back, and vanished at the next replay | it is unlisted at once, and a second try is always logged |
| a pack is cut short in its last frame, and the store crashes | copies were lost, yet the disk kept its stamp | the next frame's last serial shows the gap |
| a disk is swapped between two heartbeats | one more heartbeat vouched for the old disk | none is sent for a disk that has been closed |

Each has a test that fails without its fix. The last needs virtual time, to swap the disk while the store sleeps: a test that takes the
disk away first passes without the fix, since the store is by then registering.

For the first, ending the store's incarnation at each such report would have been exact, and needs no new code. But a disk with a finding
has no stamp, so one bad block would have put all its copies in doubt. Comparing early left a heartbeat and a round, about two
seconds, in which a new copy's receipt was still believed. So a store's report now gives the copy's size and checksum, and enters a copy that the index
has not reached as a damaged orphan. What remains is the report's own journey, as for a copy that is committed, and no rule can remove that. The early
comparison stays, for reports that are lost.

## Tried on paper, and held

Late and repeated registrations; a failover between a verdict and its order, or between the order and its record; two stores deleting
each other's spare copies; a receipt for a copy that was deleted and then came back on an old disk; a move racing a deletion or
a power cut; a user's file that holds a disk's own packs.

## Left at first, and fixed since

**A read-only disk.** Repair copied only from stores that were up, and giving a store up forgot its copies, so a last copy there was listed as lost.
Never giving such a store up would leave its files short of a copy for good. Letting it register would need a disk that can be stamped. Instead its row says that it is
read-only: it is a source for repair, and once it is given up its real inventory is compared in place of an empty one. The usual rule takes back the copies that blobs
lack. They are read and copied but never count, and are forgotten once replaced, since nothing there can be deleted. This also serves a store that died, was given up, and returns read-only.
The comparison is made each time that the store turns readable, and not continuously: if both replacements are lost later, stop the store for a few seconds to have it made again.

**Growing uploads** and **a reader charged for others' writes** are in [space outside quotas](049-space-outside-quotas.md).

**A pack put back while its store was stopped** stayed listed as damaged, since which packs were short is known only in memory. If the index has any damaged copy,
the first audit after a start now looks at the members of every pack.

**`status` after a restore** blamed stores that were not running, when all were. It now says so only if one is out of service.
