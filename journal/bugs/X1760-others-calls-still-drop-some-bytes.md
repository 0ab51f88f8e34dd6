# X1760. Another program's call could still drop some unsaved bytes

- **Found by** [X1401](X1401-a-cut-during-an-unlocks-saves.md)'s fixer, as what that leaves ([149](../149-only-a-writer-drops-its-bytes.md)).
- **Shows:** a program stores through a mapping. A cut begins, and a `chmod` of the file tries to save the stores. After the heal the program's `msync` gives `EIO`, and the stores are gone. No confirmed byte is lost.
  By reading, the same befalls a new file whose creation under a hold is uncommitted, and a save that is sent again after a cut and then refused.
- **Why it is ours:** in each case the mount still has the bytes when it drops them. In the last, the refusal even shows that the grid lacks them.
- **Fix:** all three are kept and tried again ([200](../200-kept-stores-and-creations.md)).
- **Tests:** `TestX1760...` in `test/posix`, `client/files` and `client/metaclient`.
