# X1125. A restore of a version that fails late renames the file in the trash

- **Open.** It is what X1124's fix leaves.
- **Shows:** in a sticky directory, a user restores their deleted file over another's. That is refused, and their file is in the trash as `NAME.aside-INO`.
  By the code, a quota, a race or a fault can do the same, and if the revert had worked the file has that version's contents. Nothing is lost, and the error gives the name.
- **Cause:** undeleting, reverting and renaming are three changes (`undelete` in `client/earlier.go`), and the first cannot be undone exactly.
- **Test:** `TestX1125...` in `test`.
- **Left to try:** one change that does all three. It has not been built: scopes, holds, caches and the repair before a revert would all have to know of it.
