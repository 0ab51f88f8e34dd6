# X701. With a history half full, the first rename of a file that was often rewritten got `EDQUOT`

- **Found by** a tester of X643's fix.
- **Cause:** versions and former names spend from one bucket. [X643](X643-sampled-names.md)'s fix took an empty one to mean a loop of renames.
- **Fix:** a name under which a version was kept can always be lost. Versions are bounded, so those are too.
- **Test:** `TestX701...` in `meta/namespace`.
- **Cost:** none. A second rename straight after the first is still refused: a bucket for names alone would change the inode's format.
