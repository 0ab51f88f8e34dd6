# J4. Commands on a mount's paths ignored a lost lock

- **Found by:** independent testing of mounts.
- **Showed:** a job's `cp` was refused, but its `twinfs cp` and `twinfs rm` destroyed the next holder's files.
- **Cause:** only the kernel's requests were checked.
- **Fix:** the socket's changes pass the same checks, each time that they are sent, and an upload carries its locks. A restore with its own credential asks the mount once, as it starts. See [365](../365-commands-keep-the-mounts-rules.md).
- **Test:** `TestJ4...` in `test/posix`.
