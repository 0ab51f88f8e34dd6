# X979. A killed client's late change can still move a path from under a later save (open)

- **Found by** a tester of [X975](X975-a-late-move-of-a-directory.md)'s fix.
- **Shows:** as X975, if the change replaces a symbolic link that the save went through, or the saver writes behind. The saved bytes are kept, under another path.
- **Cause:** the primary does not know which links a client followed. And changes that are written behind note no directories, since nothing could hold them off, and they would starve a move.
- **Left to try:** having a move end the delegations below it first. For links, having a client name those that it followed. Neither has been built.
- **Test:** `TestX979...` in `meta/namespace`, for the link, marked as a known bug.
