# X1125. A restore of a version that failed late renamed the file in the trash

- **Found by** [X1124](X1124-a-refused-restore-renamed-the-trash-entry.md)'s fixer, as what that left.
- **Showed:** in a sticky directory, a user restored their deleted file over another's. That was refused, and their file was in the trash as `NAME.aside-INO`.
  By the code, a quota, a race or a fault could do the same, and leave the file with that version's contents.
- **Cause:** undeleting, reverting and renaming were three changes, and the first cannot be undone exactly.
- **Fix:** they are one (`TrashChange.restore`), in which each step meets the rules and quotas as it would alone. It replaces only the file that the client saw.
  The interim name is gone, and so is X1124's check beforehand.
- **Tests:** `TestX1125...` in `test` and `meta/namespace`.
- **Cost:** a field in protocol 5. A primary or a mount's agent of release 0.1.0 refuses such a restore, and the error says to take the file out of the trash first.
