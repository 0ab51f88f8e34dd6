# X1792. `finish-upgrade` collided with the check of the disk

- **Showed** once, in `TestAnUpgradeIsFinishedOnlyWhen...` on a busy machine: the rename of `.incomplete-OWNER.copy` found no such file.
- **Cause,** by reading: the regular check saw one stamp retired and the other not, and mended the second while the retirement was writing it.
- **Fix:** that check mends only a stamp that is missing or damaged. The race has no test of its own.
