# X951. Five empty voters began a new grid over the stores' files

- **Found by** a tester of X912's fix.
- **Showed:** all five voters were started on empty disks. They served an empty namespace unflagged, and gave out inode numbers again, so an open descriptor read and damaged another file.
  The status advised releasing the stores, which deleted every old file.
- **Cause:** to the voters, that looks just like a grid that has been made a moment ago.
- **Fix:** a server with no epoch asks the stores, and does not catch up if one has seen any (`Voter.gridIsNew`). The witness goes by the servers.
  And a catalog that knows of no store refuses one that has been in use, unless after a restore or a promotion. [X952](X952-five-empty-voters-with-the-stores-away.md) was what was left.
- **Cost:** a new grid starts after one round of questions, which takes 5 s if a store hangs. To start afresh, the stores must be emptied too.
- **Tests:** `TestX951...` in `internal/testing/sim` and `internal/meta/catalog`.
