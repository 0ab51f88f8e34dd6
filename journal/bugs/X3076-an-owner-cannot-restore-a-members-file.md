# X3076. A project's owner cannot restore a member's renamed file

- **Found by:** independent testing of restores, against 0.3.0.
- **Class:** other promise.
- **Promise:** PR139, and 0.3.0's manual: a project's owner can restore anyone's files.
- **Showed:** after a member's editor had renamed a file to `NAME~` and saved a new one, the owner's restore left the bad contents in his directory. In a shared directory it restored the file as her own, in silence, so that he could not write it. A file that had a `chmod` before its deletion is left too. 0.3.0 restores all with their owners.
- **Cause:** since 86e458b0 such a file is not `isPlain`, and a copy is its caller's. The manual now says so, which weakens the promise.
- **Fix:** open. Use the inode again if it has only been renamed within its directory, or let the primary check a copy against the digest of the snapshot's file. At least name each file whose owner changes.
- **Test:** `test/finds/X3076-an-owner-cannot-restore-a-members-file.py`, and `TestX3076...`, expected to fail, which has the assertions that 86e458b0 had weakened.
