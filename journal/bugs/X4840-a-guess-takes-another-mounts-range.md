# X4840. A mount asked for ranges that were being written through another

- **Found by** running `twinfs-test bench shared-file` on two builds in turn. It was never released.
- **Showed:** the slowest 1% of records took 140 to 205 ms, and not 25.
- **Cause:** a mount [asks for its recent writers' queued writes](../544-ranges-of-several-writers.md), and knew their file only by its number. The benchmark's threads move between a machine's mounts, on all of which the file has that number.
  Each such guess cost the true writer a recall and a save. No byte was wrong.
- **Fix:** the descriptor must lead to the very node.
- **Test:** `TestX4840AWriteThroughAnotherMountIsNotForeseen`.
