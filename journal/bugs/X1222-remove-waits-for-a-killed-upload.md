# X1222. `node remove` waits ten minutes for an upload that was killed (open)

- **Found by** the audit, whose story `a_store_is_removed_and_defaults_and_copies_hold` breaks off about one time in four. The story is unchanged, so it still does.
- **Shows:** the command says that the store "has an upload that a program may have yet to save", until the killed program's session ends (`session_autoclose`). Nothing is lost.
- **Cause:** the cost of [X1121](X1121-remove-under-a-long-write.md)'s fix. The program was killed after a store had made a copy, and before the save. The primary cannot tell it from one that is
  frozen or cut off, and has freed those bytes since its last report.
- **Why that fix stays:** without it such a program loses what it has written.
- **No shortcut by size:** a client that is short of spool or of a user's share frees small buffers too.
- **Left to try:** waiting only for sessions that have said that they free buffers. A client must then have that recorded, so as to outlast a failover, and check its stores afresh, before it frees
  the first. A writer would stand still while there is no primary. Nothing has been built.
- **Test:** `TestX1222...` in `test`, marked as a known bug.
