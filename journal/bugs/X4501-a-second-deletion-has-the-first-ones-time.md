# X4501. A file that is deleted again has the time of its first deletion

- **Found by:** use of the file browser.
- **Class:** wrong answer.
- **Showed:** `f` was deleted, and so was a second `f`. The first was restored, added to, and deleted. It was listed below the second, so the top Restore gave the wrong file. `twinfs versions list` had the same time.
- **Cause:** two, in `client/history`. Of the same contents under one name, the list kept the earliest. And a deleted file's first entry was given its last contents, as is right for one that was written through a descriptor after its deletion.
- **Fix:** the list keeps the latest. An entry that ended before the file's last restore gets nothing that was saved later.
- **For users:** such a file has a later label in `.twinfs-versions`. The earlier label still opens, if those contents were kept.
- **Tests:** `TestX4501...` in `client/history` and `test/access`.
