# X1096. A site that is cut off as it catches up cannot read a file that was edited and then replaced (open)

- **Found by** a tester of the core.
- **Shows:** `EIO`, though the site has older contents, if it has received the edit and not the replacement.
- **Cause:** `fallback.hasLater` refuses an old inode of which the site has a later generation, as that may have been saved under another name.
- **Left to try:** answering with that generation if it was saved under this name. Nothing records that, and a guess would be a wrong answer. Nothing was built.
- **Test:** `TestX1096...` in `test`, marked as a known bug.
