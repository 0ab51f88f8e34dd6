# X3076. A project's owner cannot restore a member's renamed file

- **Found by:** independent testing of restores, against 0.3.0.
- **Class:** other promise.
- **Promise:** PR139, and 0.3.0's manual: a project's owner can restore anyone's files.
- **Showed:** after a member's editor had renamed a file to `NAME~` and saved a new one, the owner's restore left the bad contents in his directory. In a shared directory it restored the file as her own, in silence, so that he could not write it. A file that had a `chmod` before its deletion is left too. 0.3.0 restores all with their owners.
- **Cause:** since 86e458b0 such a file is not `isPlain`, and a copy is its caller's. The manual now says so, which weakens the promise.
- **Fix:** open. [A patch](../patches/341-renaming-back.patch) lets a project's owner rename such a file back within its directory. The script and the Go test pass with it, but seeds 11 and 15 of the model fail: it takes away the newer name, and work saved under that name lasts only a week.
  A hard link would keep the name, but a later write to one would then change both. A full fix needs a copy that the primary makes or can check.
- **Test:** `test/finds/X3076-an-owner-cannot-restore-a-members-file.py`, and `TestX3076...`, expected to fail, which asks that the owner gets every file back, as it did before 86e458b0.
