# X3082. The trash restores replaced contents as the deleted file

- **Found by:** independent testing of the gateways, against 0.3.0.
- **Class:** wrong answer.
- **Promise:** `trash restore` brings back the last deleted file of a name.
- **Showed:** with no trash, `PUT` draft, `PUT` final and `rm` on a mount. The restore said "restored 1 file", and gave the draft. 0.3.0 says that it has nothing.
- **Cause:** since 02317422 the net keeps the replaced file, but not its successor, and nothing marks it as superseded.
- **Fix:** the net also takes a file that took its name from one which it has.
- **Test:** `TestX3082...` in `test/access`.
- **Cost:** one more read for a removal, and a scan if the owner's net has files.
