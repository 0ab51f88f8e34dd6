# X900. Over a quota, an overwrite on a mount left the file empty

- **Found by** a tester of the operator's tools.
- **Showed:** with a grace time run out, or a limit lowered, `cp smaller existing` failed with `EDQUOT`, and the file had nothing.
- **Cause:** the truncation is a change of its own, so the save only added bytes, and any growth over a limit is refused.
- **Fix:** a truncation over a limit is noted (`quota/overwrite.go`). For a day its session may write that file back up to what it had, as far as its subjects then use no more than before.
- **Cost:** a new key, which release 0.1.0 ignores. Such a file can pass the limit again, though its owner has since deleted others.
- **Tests:** `TestX900...` in `meta/namespace`.
