# X1540. A copy of the past left out other users' files, and succeeded

- **Showed:** Bob deletes his file from a shared project. Ada's `cp -r .twinfs-versions/@TIME` exits 0 without it, and her `rollback` fails without naming it. A copy of a deleted directory, and `trash restore` of one, left out others' files in the same way, and the copy left out hard links too.
- **Cause:** a former name is only for its file's owner and for whoever removed it. The server sent such entries without their names, and the mount dropped them.
- **Fix:** a listing of the past has an entry for whatever it cannot give, and that entry gives `EACCES`. So a copy takes the rest, and fails.
  One name, `WITHHELD-files-of-other-users`, stands for all the files whose names are private. `rollback` and `trash restore` count what they left, and fail.
- **Not taken:** failing the listing at its end. `cp` reads a whole directory before it copies, and then copies nothing of it. Showing a name to those who could have listed it was tried, and [taken back](X1743-the-past-showed-others-a-deleted-name.md).
- **Cost:** `cp @TIME/*.csv` still cannot know what it misses, and `rollback` names the directory and a count.
- **Tests:** `TestX1540...` in `test`.
