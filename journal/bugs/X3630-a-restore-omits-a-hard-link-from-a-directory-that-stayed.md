# X3630. A restore omits a hard link from a directory that stayed

- **Found by:** a review of what [X3497](X3497-a-restore-omits-hard-links-in-silence.md) left.
- **Shows:** `trash restore` of a directory that was not itself deleted succeeds without a name that was one of several hard links.
- **Cause:** Only a deleted directory's entry in the trash names a lost link.
- **Open.** No fix has been tried. One that might do: ask each directory that stayed for its lost links too.
- **Test:** `TestX3630...`, which is expected to fail.
