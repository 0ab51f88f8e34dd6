# X3048. Stores with no ballast free nothing

- **Found by** independent testing of the operator's tools.
- **Class:** other promise.
- **Promise:** at full stores deleting works, and frees the room.
- **Showed:** another program filled the disks of the stores at one site, and kept trying to write. Every file was deleted, which was over half of each disk. Nothing was freed in a minute, and saves gave `ENOSPC`. The status advised deleting files. If the program stops at its first error, the room comes back.
- **Cause:** as in X3002, but at a store: `measure` (`store/disk/space.go`) gives the ballast to the file system, where the other program takes it. A copy in a pack is deleted only by a record in the log, and a pack is removed only after a flush of the index. Neither can be written. Read, not patched.
- **Fix:** a store has the same ballast as a voter ([385](../385-full-disks.md)). Only deletions and the index draw on it, and the index is not compacted meanwhile.
- **Test:** `TestX3048DeletionsFreePacksThoughAnotherProgramTakesAllFreeRoom`.
