# A3. A restore reopened a directory to outsiders

- **Found by:** independent testing of access control.
- **Showed:** after `chmod 750`, the project's restore gave it 755, and an outsider read a newer file.
- **Cause:** the guard asked only about the caller.
- **Fix:** a directory gets its old rights only if they let in nobody new, whoever asks. See [341](../341-a-restore-only-adds-and-replaces.md).
- **Test:** `TestA3...`.
- **Cost:** its owner must reopen it with `chmod`.
