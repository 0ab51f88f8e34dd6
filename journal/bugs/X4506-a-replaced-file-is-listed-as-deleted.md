# X4506. A replaced file is listed as deleted

- **Found by:** use of the file browser.
- **Showed:** a file that an upload had replaced was under Earlier versions, and under Deleted files too.
- **Cause:** an upload makes a new file and puts the old one in the trash. The list had all that was there.
- **Fix:** it leaves out what was replaced in one step, as long as the folder shows a file of that name, whose Earlier versions has it.
- **For users:** the Go client's `Earlier` has a field `Replaced`.
- **Test:** `TestX4506...` in `test/access`.
