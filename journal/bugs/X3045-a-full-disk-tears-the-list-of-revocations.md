# X3045. A full disk tears the list of revocations

- **Found by** independent testing of the operator's tools.
- **Class:** other promise.
- **Promise:** the command says that repeating it puts things right.
- **Showed:** a revocation met a full disk in the folder of the administrator. Room was made, and the repeat succeeded. `sign-revocations` then failed at a damaged line. `restore` and `promote` read the same list, so nobody learns of it until a disaster. The advice is to mend or remove that line, which also holds the repeated revocation.
- **Cause:** `appendTo` (`admin/revocations/revocations.go`) leaves the part of a line that fitted, and the next entry is joined to it.
- **Fix:** an append that fails is cut off again. The next one, under a lock, also cuts off what a crash has left.
- **Test:** `TestX3045...` in `internal/admin/revocations`.
- **Cost:** None.
