# X3630. A restore omits a hard link from a directory that stayed

- **Found by:** a review of what [X3497](X3497-a-restore-omits-hard-links-in-silence.md) left.
- **Shows:** `trash restore` of a directory that was not itself deleted succeeds without a name that was one of several hard links.
- **Cause:** Only a deleted directory's entry in the trash names a lost link.
- **Fix:** a restore also asks for the lost links of the directories that stayed. A name that lasted under a minute counts only if a file that is still missing left the same directory within 2 s of it, which spares Git's.
- **Test:** `TestX3630...`.
- **Cost:** a restore in place now fails for a link that was removed on purpose, unless `--since` leaves that out.
