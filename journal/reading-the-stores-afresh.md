# Reading the stores, the catalog and repair afresh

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

Each of the first five has a test that failed before its fix. The last was only reasoned: a test that takes the disk away first
passes without the fix, since the store is by then registering.

For the first, ending the store's incarnation at each such report would have been exact, and needs no new code. But a disk with a finding
has no stamp, so one bad block would have put all its copies in doubt. Comparing early leaves a heartbeat and a round, about two
seconds, in which a new copy's receipt is still believed. A store that dies is believed for longer.

## Tried on paper, and held

Late and repeated registrations; a failover between a verdict and its order, or between the order and its record; two stores deleting
each other's spare copies; a receipt for a copy that was deleted and then came back on an old disk; a move racing a deletion or
a power cut; a user's file that holds a disk's own packs.

## Seen, and not changed

- A read-only disk serves reads, but repair never copies from it. If it has a file's last copy, that file is listed as lost once the
  store is given up, until the disk can be written again. Nothing is erased.
- An upload that is still growing counts against no quota. One person may have 512 on each store.
- A reader is charged for every later generation of a file that they hold open, whoever wrote it. A writer can thus use up
  the allowance that keeps the reader's other old generations.
- If a pack is put back while its store is stopped, its copies are served, but stay listed as damaged until they are scrubbed or replaced.
