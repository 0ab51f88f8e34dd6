# X3490. A restore undoes a live database's last commit

- **Found by:** independent testing of the trash.
- **Class:** loss.
- **Promise:** quotas.md: a journal that was deleted as a change ended stays in the trash.
- **Showed:** a job deleted its SQLite database and built it again. `trash restore` of the directory, for another file, put the last commit's journal beside the live database, whose table then had 0 of 1000 rows. In a Git repository it likewise brings back `index.lock`.
- **Cause:** `judge` in `client/trash_earlier.go` prefers a deleted file of the guarded name to the live one. The journal went after that earlier file, so `Guard.Judge` calls it wanted.
- **Fix:** a journal that would come back beside a live file is judged by that file. One that belonged to an earlier file of that name stays in the trash.
- **Test:** `TestX3490...`, in `test` and `internal/client/history`.
