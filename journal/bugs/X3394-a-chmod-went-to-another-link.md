# X3394. A chmod beside a PUT went to the old file's other link

- **Found by:** review of the documented limits. X1305 had called it no fault, but a `PUT` promises to keep a file's permissions.
- **Showed:** the `chmod` succeeded, and the name kept its old mode.
- **Cause:** a mount did not say by which name the change had come.
- **Fix:** for a file with several links, it sends the name that the thread has just looked up. The second try finds the new file, which has only one.
- **Test:** `TestX3394...`
