# X1440. What `versions restore` replaced was not listed as an earlier version

- **Found by** a tester of X1125's fix, which brought it.
- **Showed:** after a deleted file's version was restored over a new file, that one had no label. It was only in the trash and under `@TIME/`.
- **Cause:** the restore's steps now share one moment. The replaced file and the restored file's last contents got one label, and the older contents won, though they had had the name for no time.
- **Fix:** the tie goes to the contents that had the name first. The tester wrote it.
- **Test:** `TestX1440...` in `test`.
- **Cost:** none. Mounts and commands of release 0.1.0 still leave that file out.
- **Dropped:** skipping a version that ends as its name begins. After a rollback the label then restored other contents.
