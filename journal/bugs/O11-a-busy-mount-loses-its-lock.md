# O11. A busy mount lost its lock, with nothing cut

- **Found by** the review of 0f0cbb5.
- **Showed.** A mount on a narrow path was saving many files, and another was given its `flock`.
- **Cause.** Only a KeepAlive or a lock counted as a sign of life, and those were queued behind the saves.
- **Fix.** Any change counts, as it is read from a stream that has proved its session. Counting it when it is run would miss those that are parked for an old echo, as they are on such a path.
- **Test.** `TestO11ABusyMountOnANarrowPathKeepsItsLock`.
- **Cost.** None.
