# X1342. `salvage` left out the history that was given up

- **Found by** a tester of the operator's commands.
- **Showed:** two histories with like epochs each rewrote one file of a fixed size, and it was saved again after the promotion. `salvage` recovered the chosen history's contents, and never named the other.
- **Cause:** `Distinct` (X950) compared files by path, size and owner alone.
- **Fix:** it also compares a file's inode, generation and change time, and a link's target.
- **Cost:** after a conflict, a server that lagged behind its neighbour is more often read too, into a folder of its own.
- **Test:** `TestX1342...` in `internal/admin/salvage`.
