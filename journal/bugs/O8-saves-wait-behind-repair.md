# O8: live saves waited 16 to 21 s behind repair

- **Found by** the review of 0f0cbb5.
- **Seen:** at a returning site with slow disks, a lone writer made 5 saves in 40 s.
- **Cause:** repair's small copies and saves shared one queue into a store's log, where repair could have 64 MiB.
- **Fix:** repair has a queue of its own. Each group takes saves first, and repair in the room that is left, with one place at least.
- **Test:** `TestO8CatchingUpLeavesTheStoresRoomForSaves`.
- **Cost:** none for repair on an idle store. A save still waits for up to two groups of 2 MiB, and shares the disk with up to eight large copies.
