# L1. A directory's chmod overtook a creation that had been answered

- **Found by** the review of 0f0cbb5.
- **Showed.** On a mount that writes behind, one thread made a directory read-only while others were creating files in it. Opens succeeded, and their files never existed.
- **Cause.** The `chmod` waited for earlier changes to be sent, and a creation was answered meanwhile. It then followed only the last change to the inode itself, which does not count entries.
- **Fix.** A change to a directory follows all that had been answered when the wait ended.
- **Tests.** `TestL1...` in `internal/client/metaclient` and `test/writebehind`.
- **Cost.** Such a `chmod` may be refused as out of order, and sent again.
