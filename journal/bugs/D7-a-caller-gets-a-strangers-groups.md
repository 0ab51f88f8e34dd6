# D7: a caller got another process's groups

- **Found by:** independent review of the code against the kernel's documentation.
- **Showed:** under `unshare --pid --fork`, a user read the file of a group that she was not in.
- **Cause:** FUSE numbers callers in the mount's PID namespace, and `/proc` was the outer one's.
- **Fix:** under another namespace's `/proc`, a mount reads nothing there about its callers. All count as unseen, and so are refused by default.
- **Test:** `TestD7...`
