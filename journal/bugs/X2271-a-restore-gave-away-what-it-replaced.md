# X2271. A restore gave away what it replaced

- **Showed** on reading the code: a member moves a readable file into a private directory, and rewrites it. The project's owner restores it, and opens the replaced contents as a version.
- **Cause:** a version is open to whoever replaced it, who until now had always reached the file.
- **Fix:** where the caller cannot reach the file, the version has no rights for the group or others.
- **Test:** `TestX2271...`.
