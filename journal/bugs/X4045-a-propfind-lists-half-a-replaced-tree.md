# X4045. A `PROPFIND` lists half of a replaced tree

- **Found by:** independent testing of the gateways, after X4044.
- **Promise:** `COPY` and `MOVE` replace a tree in one step (gateway.md).
- **Showed:** with no fault, a `MOVE` replaced a folder of 300 symbolic links by one with the same names. A `PROPFIND` that was under way gave 207, unflagged, with as few as 30 of them. It did not show with 2,500 plain files.
- **Cause:** `gather` in `internal/access/gateway/get.go` goes on in the old directory while that is being deleted. It leaves out links that lead nowhere by then, and never checks that the path still leads there.
- **Fix:** the path is looked up again after the listing. If another directory has it, that one is listed. It costs one more look-up, which was not timed.
- **Test:** `TestX4045...` in `test/access`.
