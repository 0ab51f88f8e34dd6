# X527: a directory that was in use could look empty after it escaped a removal

- **Found by** reading [X522](X522-a-live-directory-shown-empty.md)'s fix.
- **Showed:** by its name the directory was right. Through a descriptor or a working directory from before the race it was empty.
- **Cause:** X522's condition was left out on a second try, for callers outside the mount's process namespace, and for `rmdir` on a mount that writes behind.
- **Fix:** it is always set. The shadow checks it for `rmdir`, which is still written behind.
- **Tests:** `TestX527...`.
- **Cost:** a call that loses two such races gives `ESTALE`. An unseen rename over a directory is not written behind.
- **Left:** callers outside the mount's process namespace count as one, so another's look-up of that name during the race can still mislead it, as in [X190](X190-unseen-rename-does-nothing.md).
