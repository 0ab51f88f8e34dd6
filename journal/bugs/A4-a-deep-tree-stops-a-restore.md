# A4. One deep tree stopped a project's restore and its diff

- **Found by:** independent testing of access control.
- **Showed:** nothing that sorted after 2,100 nested directories was restored or listed.
- **Cause:** the walk's limit on depth ended the whole walk.
- **Fix:** both name that one tree, do all the rest, and then fail.
- **Test:** `TestA4...`.
