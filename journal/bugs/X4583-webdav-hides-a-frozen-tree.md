# X4583. WebDAV replaces a folder that has an immutable tree

- **Found by:** trying each way in on the directories above a frozen tree.
- **Class:** wrong answer.
- **Showed:** a `MOVE` onto such a folder gave 204. The frozen tree was left under a hidden `.twinfs-*.replaced`, with some of its neighbours. A `DELETE` would have taken part of the folder before it was refused.
- **Cause:** the check before a tree's removal knew nothing of freezes, and `Access` said that a frozen directory could be written.
- **Fix:** `Access` refuses the right to write a frozen top, and the check asks that of each directory.
- **Not chosen:** refusing it for all that is frozen. No freeze recalls those answers, and at a terminal GNU's `rm` gives up on a hard link outside if `access` gives `EROFS`.
- **Cost:** one more read for each directory that is deleted or replaced. Not timed.
- **Test:** `TestX4583...` in `test/access`.
