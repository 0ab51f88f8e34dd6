# X1042. An unseen `ftruncate` could not lengthen a file after `setuid`

- **Found by** a tester of [X983](X983-a-late-undo.md)'s fix, which brought it.
- **Showed:** root opened a file of 1,000 bytes with `O_TRUNC`, became another user, and truncated it to 500: `EIO`.
- **Cause:** a suspected truncation first sets the file's time, to have other machines save. That needs the right to write by the mode.
- **Fix:** without that right, one that lengthens goes on. The allocation has the others save, and the size is checked after it.
- **Tests:** `TestX1042...`. The second guards the check.
- **Cost:** one more round trip in that case. Set-ID files were left to [X1281](X1281-lengthening-a-set-id-file.md).
