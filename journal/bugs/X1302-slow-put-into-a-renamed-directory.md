# X1302. A slow PUT overwrote a file in a directory that had been renamed meanwhile

- **Found by** a tester of the clients.
- **Showed:** after `mv run run.bak; mkdir run` during a `PUT /run/f`, or a `twinfs cp`, `run.bak/f` had the new contents and `run/f` did not exist.
- **Cause:** the directory was found once, before the upload.
- **Fix:** `Put` follows its path again when the contents have ended, as S3 does. A copy to a named file on the grid fails if its directory has moved by then, as its
  attributes were chosen for that one. A copy of a tree keeps to the directories that it has entered, as rsync does. A rename during the final save itself
  still carries the file with it, as it does for any call that has passed the directory.
- **Test:** `TestX1302...` in `test/access`.
- **Cost:** up to two more look-ups for each `Put`, and for each file that is named to `cp`.
