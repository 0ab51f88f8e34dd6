# X3766. A linked file is filled though the top was open

- **Found by:** a review of the fix of X3929.
- **Shows:** as [X3620](X3620-a-restore-fills-a-file-that-was-opened-before-an-upgrade-ended.md), for a file with several names that only the project's top had guarded.
- **Cause:** before the upgrade, a top that was opened and closed again looks like one that was touched.
- **Open.** Copying such files was tried, and split their links after a mere `touch` (X3929). A fix needs copies that keep hard links.
- **Test:** `TestX3766...`, which is expected to fail.
