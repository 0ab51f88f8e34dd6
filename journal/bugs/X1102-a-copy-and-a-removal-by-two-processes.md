# X1102. A flagged copy by one process, and a removal by another, lose the newer files

- **Found by** [X1100](X1100-mv-deleted-what-it-never-copied.md)'s fixer, as what that leaves.
- **Shows:** as X1100, with `cp -r a b && rm -r a`. Also with a mover that has asked for the flag and ignores it. And with one that the mount cannot see, if it repeats a refused removal,
  its user has asked for the flag, or it only described the name that was then replaced.
- **Cause:** to the mount, that `rm` is the same as one that is meant, which must succeed.
- **Tried,** on real mounts, and dropped. Both passed the test, but failed X1100's:
  - Remembering by session. After a mere `ls -R` during the cut, `rm -rf` gave `EIO` three times of three, though the tree had been listed again since the heal.
  - Remembering by user, and refusing each file once. Three runs of `rm -rf` in a row still failed. And a mover that tries twice, as Go's `os.RemoveAll` does, then deleted a file that it had not copied, which is X1100 again.
- **Why it cannot be refused:** `cp f b; rm f` and `cat f; rm f` can ask the same of the mount. Nor can a mount know of a copy that was made through another.
- **Fix:** [the safety net](../140-the-safety-net.md) keeps the files that changed during the cut, for seven days.
- **Test:** `TestX1102...` in `test`. It used to demand a refusal, and now restores every file that the copy lacked.
