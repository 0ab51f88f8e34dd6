# X3533. A repeated copy keeps an old read-only file

- **Found by:** independent testing of the commands, against 0.3.0.
- **Class:** other promise.
- **Promise:** the help of `cp`: "the same command run again continues each directory that it had made and not finished".
- **Showed:** between two runs of `twinfs cp -r`, a file of mode 444 was touched or replaced. The second run failed on its own earlier copy, which kept the old contents. 0.3.0 replaces it. A plain `cp -r` fails too.
- **Cause:** since X3031, `howToReplace` in `treecopy/file.go` overwrites even within the copy's own work, and that needs the right to write.
- **Fix:** within its own work, a copy replaces a read-only file by one with the same owner and rights.
- **Test:** `TestX3533...` in `internal/access/treecopy`.
