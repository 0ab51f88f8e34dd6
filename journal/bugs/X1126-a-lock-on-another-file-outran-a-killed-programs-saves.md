# X1126. A killed program's lock on one file was freed before its saves of another

- **Found by** a tester of X1120's fix.
- **Showed:** a program locked `DATA.lock`, stored to a mapping of `DATA`, and was killed. The next holder read the old bytes, and its `msync`ed stores were then overwritten by the late merge.
- **Cause:** a dying caller stops waiting for its saves, and the unlock waited only for those of the locked file.
- **Fix:** releasing or weakening a lock also saves the written-back pages of every file that its user has open on that client, and waits for that user's saves whose callers have left (`files/publish.go`).
- **Test:** `TestX1126...` in `files`.
- **Cost:** an unlock can wait for the same user's other mapped files, with at most 32 MiB of pages between them, and for any writes to those.
- **Not changed:** a `write` is saved by the close of its own file. If the lock's descriptor is closed before that one, the lock is free first, however the program ends.
