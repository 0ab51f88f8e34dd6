# Z9: `..` leads to the directory that a job was moved out of

- **Found by:** independent testing of the documented limits.
- **Showed:** another machine moved `old/job` to `new/job`. The job wrote `../result`, over `old/result`.
- **Cause:** by reading, the old node keeps its old parent.
- **Fix:** none yet.
- **Test:** its script in `test/finds`.
