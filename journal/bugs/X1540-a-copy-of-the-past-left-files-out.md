# X1540. A copy of the past left out other users' files, and succeeded

- **Showed:** Bob deletes his file from a shared project. Ada's `cp -r .twinfs-versions/@TIME` exits 0 without it, and her `rollback` fails without naming it. A copy of a deleted directory, and `trash restore` of one, left out others' files in the same way, and the copy left out hard links too.
- **Cause:** a former name is only for its file's owner and for whoever removed it. The server sent such entries without their names, and the mount dropped them.
- **Fix:** a listing of the past has an entry for whatever it cannot give, and that entry gives `EACCES`. So a copy takes the rest, and fails. The entry has the file's own name where that is no secret: the caller could list the directory
  without the help of a group, and no directory on the way has changed since. Otherwise one name, `WITHHELD-files-of-other-users`, stands for all. `rollback` reports the same names, and `trash restore` counts what it left, and fails.
- **Not taken:** failing the listing at its end. `cp` reads a whole directory before it copies, and then copies nothing of it. Nor are names shown to a group: memberships have no history, so a new member would learn names from before they joined.
- **Cost:** in a project that only a group may enter, `cp @TIME/*.csv` still cannot know what it misses, and `rollback` names the directory and a count, unless the caller owns the directory.
- **Tests:** `TestX1540...` in `test`, and `TestAFormerNameIsShownOnlyToThoseWhoCouldHaveListedIt` in `internal/meta/namespace`.
