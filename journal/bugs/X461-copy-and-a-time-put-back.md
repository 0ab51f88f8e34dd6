# X461. A COPY missed a file, and succeeded, if its directory's time was put back

- **Showed.** During a COPY, a file was renamed to a name that had been passed, and the directory's `mtime` was restored, as by `touch -r` or `rsync -a`. The COPY got 201 without that file.
- **Cause.** X320's fix compared the `mtime`.
- **Fix.** It compares the `ctime`.
- **Test.** `TestX461...` in `test/access`.
- **Cost.** A COPY also gets 409 if a directory is renamed, or given another mode, while it is being copied.

**Found by** a tester of X320's fix.
