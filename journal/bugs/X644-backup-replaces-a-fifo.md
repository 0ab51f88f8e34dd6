# X644: a backup replaced a FIFO or a device with a regular file, and succeeded

- **Found by** a tester of the operator's tools.
- **Cause:** it is written beside its place, and renamed.
- **Fix:** it refuses a name that has anything but a regular file.
- **Test:** `TestX644ABackupReplacesOnlyARegularFile`.
- **Cost:** a symbolic link is refused too, as `/dev/stdout` is one.
