# Q30. `salvage` called a file that was replaced by a rename `moved`

- **Found by:** independent testing of recovery.
- **Showed:** the path had its old contents again, and nothing said where the new ones were.
- **Cause:** inodes were compared, and not paths.
- **Fix:** a path at which the grid has another inode is `changed`, and is copied. Each move gives the grid's path too.
- **Test:** `TestQ29Q30Q4ASalvageListsAllThatTheLostHistoryHad`.
