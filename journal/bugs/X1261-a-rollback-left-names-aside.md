# X1261. A rollback left directories under other names, and did not say so

- **Found by** a tester, and confirmed by its fixer.
- **Showed:** two directories were swapped, and a project was made around one. A rollback failed, as it must, but left them as `d.aside-INO`, with nothing called `d`. It printed neither new name.
- **Cause:** what is in the way is moved aside before it is known whether it can be moved on.
- **Fix:** what could go no further gets its name back. If that has been taken, the rollback says where it is.
- **Cost:** none. A rollback that is interrupted can still leave such a name.
- **Test:** `TestX1261...` in `test`.
