# X3024. On a centre's mount, `twinfs find ! -user $(id -u)` lists the user's own files

- **Found by:** independent testing of a centre whose numbers differ from the grid's.
- **Class:** wrong answer.
- **Promise:** `twinfs find --help`: tests "are written as for find(1)".
- **Showed:** `find . ! -user 7001` listed only another's file. `twinfs find` listed the user's own too, and the help's pipe into `twinfs rm` deleted it. `-user 7001` matches nothing, and `twinfs stat` shows the owner as 1000001.
- **Cause:** `ownerTest` in `cmd/twinfs/find_parser.go` compares a number with the grid's, even through a mount that shows the centre's. So it does for `-group`.
- **Fix:** through a mount, `find` tests, and `stat` and `--json` show, the numbers that the mount does.
- **Test:** `TestX3024...` in `test/posix`.
