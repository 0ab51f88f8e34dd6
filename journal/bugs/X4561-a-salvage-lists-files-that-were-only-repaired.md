# X4561. A salvage listed files that the lost history had only repaired

- **Found by** the second reader of [the four keys](../468-four-keys.md). No release had it.
- **Showed:** after a drain or a snapshot during an outage, each file that the grid later overwrote, moved or removed was listed as changed, moved or new. Its older contents were then copied out as lost work.
- **Cause:** a salvage takes each inode key that the lost history wrote for a change. Repair now writes those keys too.
- **Fix:** it leaves out a file whose head lodges, whose layout's version is no later than the fork, that was given no name since, and whose attributes the grid's does not contradict.
- **Test:** `TestX4561...`.
- **Cost:** it still lists such a file if the grid has changed its attributes, if it is in the trash, or if it was saved in the last few common records.
