# X3045. A full disk tears the list of revocations

- **Found by** independent testing of the operator's tools.
- **Class:** other promise.
- **Promise:** PR157 and PR162. The command says that repeating it puts things right.
- **Showed:** a revocation met a full disk in the folder of the administrator. Room was made, and the repeat succeeded. `sign-revocations` then failed at a damaged line. `restore` and `promote` read the same list, so nobody learns of it until a disaster. The advice is to mend or remove that line, which also holds the repeated revocation.
- **Cause:** `appendTo` (`admin/revocations/revocations.go`) leaves the part of a line that fitted, and the next entry is joined to it. Read, not patched.
- **Fix:** open. Replace the file in one step, or cut off an unfinished line before appending.
- **Test:** [the find](../../test/finds/X3045-a-full-disk-tears-the-list-of-revocations.py).
