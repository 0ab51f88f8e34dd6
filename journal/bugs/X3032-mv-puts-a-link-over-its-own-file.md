# X3032. `twinfs mv LINK/ FILE` succeeds, and replaces the file by the link that led to it

- **Found by:** independent testing of the commands.
- **Class:** loss.
- **Promise:** commands refuse a source that overlaps its destination.
- **Showed:** `twinfs mv /latest/ /run7` exited 0, and left only a link to itself. With no slash it is refused.
- **Cause:** `checkDistinct` takes the `ENOTDIR` of `latest/` to mean that there is no such file. `Dir.entry` then trims the slash, as in W13.
- **Fix:** W13's, which covers a rename's source too.
- **Test:** `TestX3032...` in `test/posix`.
