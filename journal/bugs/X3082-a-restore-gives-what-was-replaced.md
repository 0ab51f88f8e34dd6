# X3082. A restore gave contents that a `PUT` had replaced

- **Found by** independent testing of the fixes.
- **Showed.** After two puts and an `rm`, it brought back the first, and reported success.
- **Cause.** Since W1's fix the net had the first file, but not the second.
- **Fix.** It also takes a file that took its name from one which it has.
- **Test.** `TestX3082...` in `test/access`.
- **Cost.** One more read for a removal, and a scan if the owner's net has files.
