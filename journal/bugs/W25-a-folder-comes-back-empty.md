# W25. A deleted folder came back empty

- **Found by** independent testing of the file browser.
- **Showed.** Each of its 600 files then needed a press of its own.
- **Cause.** The action restored one inode. `Dir.Restore` lists the trash, which a token with scopes may not.
- **Fix.** `RestoreEarlierTree` goes by each deleted directory's history, and counts each file that it must leave. The old test demanded the empty folder, and now demands its file.
- **Test.** `TestW25...` in `test/access`.
- **Cost.** None.
