# X3152. A restore replaced what it had just moved aside

- **Found by:** a review of what the model of restores excused.
- **Showed:** a directory in the way became `NAME.before-restore-NUMBER`. The snapshot had that name too, from an earlier restore, so the newer files in it were then replaced.
- **Cause:** the name was checked against the present alone.
- **Fix:** another number is used if the present or the snapshot has the name.
- **Test:** `TestX3152...`. The model compares such files again.
