# X3083. A restore after a rename fills the quota

- **Found by:** independent testing of restores, against 0.3.0.
- **Class:** other promise.
- **Promise:** PR139, that `snapshot restore` puts a tree back.
- **Showed:** in a project that was 80% full, the restore copied 2 of 8 files and failed, and then nobody could save a byte. 0.3.0 undoes the rename, and copies nothing.
- **Cause:** since 86e458b0 every file below a renamed directory comes back as a copy.
- **Fix:** open. Move back a directory that was only renamed within the tree. Or refuse before copying what cannot fit, and say where it is now.
- **Test:** `test/finds/X3083-a-restore-after-a-rename-fills-the-quota.py`.
