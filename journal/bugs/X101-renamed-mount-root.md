# X101. A path on a mount was taken for what had since got its old name

- **Found by** a tester of the first fixes.
- **Showed:** after a rename from elsewhere of a `--subdir` mount's directory, or of the working directory, `trash empty .` emptied another trash, `sync --delete` deleted its source, and `rm -r results` removed `/results`.
- **Cause:** the mount and the kernel keep the path that they last knew, or none. T1 and T6 relied on it.
- **Fix:** the commands check that the path still leads to the same inode, and refuse if not. The check and the act are two steps.
- **Test:** `TestX101APathOnAMountIsNotTakenForWhatNowHasItsOldName`.
- **Cost:** a look-up or two. A path on a `--subdir` mount needs the right to search the directories above it, except in `cp` and `sync`, which then go unchecked.
