# X4505. Cancel closes the dialog, and the file is deleted

- **Found by:** use of the file browser, with the gateway paused.
- **Showed:** Delete and then Cancel closed the dialog. The file went when the gateway resumed.
- **Cause:** Cancel only ever closed the dialog. So it was for a rename, a new folder and a restore.
- **Fix:** while the request is out, a line that says that it goes on takes Cancel's place. Aborting it would leave the outcome unknown.
- **Test:** `TestX4505...` in `test/access`.
