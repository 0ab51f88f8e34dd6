# X1126. A killed program's lock on one file was freed before its saves of another

- **Found by** a tester of X1120's fix.
- **Showed:** a program locked `DATA.lock`, stored to a mapping of `DATA`, and was killed. The next holder read the old bytes, and its `msync`ed stores were then overwritten by the late merge.
- **Cause:** a dying caller stops waiting for its saves, and the unlock waited only for those of the locked file.
- **Fix:** releasing or weakening a lock also saves the written-back pages of every file that its user has open on that client, and waits for that user's saves whose callers have left (`files/publish.go`).
- **Test:** `TestX1126...` in `files`.
- **Cost:** an unlock can wait for the same user's other mapped files, with at most 32 MiB of pages between them, and for any writes to those.
- **Left:** a plain `write` to a file that is closed after the lock is let go, which is [X1280](X1280-an-unlock-left-other-files-unsaved.md).
