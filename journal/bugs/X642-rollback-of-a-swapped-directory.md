# X642: a rollback took the directory that has a name for the one that had it

- **Found by** a tester of the operator's tools.
- **Seen:** after `mv results old; mv staging results`, a rollback of `results` said that nothing differs, or rolled back what had been `staging`.
- **Cause:** a directory that was old enough was always put back where it is.
- **Fix:** not if another had its name at that time. That one is moved back, and this one aside.
- **Test:** `TestX642ARollbackOfANameBringsBackTheDirectoryThatHadIt`.
- **Cost:** the rollback is refused if what had the name is not the caller's to see, even if that was the same directory.
