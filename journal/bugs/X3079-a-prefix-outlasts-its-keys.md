# X3079. A prefix outlasted its last key if another user deleted that

- **Found by** independent testing of the fixes.
- **Showed.** It was listed, and blocked a key of its name.
- **Cause.** W3's fix compared its group with that of the user who deletes.
- **Fix.** An implied directory notes its maker's group, and is compared with that.
- **Test.** `TestX3079...` in `test/s3`.
- **Cost.** One more attribute on each implied directory.
