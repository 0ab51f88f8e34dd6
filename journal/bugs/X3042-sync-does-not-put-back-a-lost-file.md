# X3042. `sync` does not put back a lost file

- **Found by** independent testing of the operator's tools.
- **Class:** wrong answer.
- **Promise:** `sync` copies what differs. For a `lost` file, recovery.md says to write it again.
- **Showed:** a tree was imported and the metadata backed up. A file was replaced, and the backup restored, so the file gave `EIO`. The import was run again. It said "1 already there" and exited 0, and the file still gave `EIO`. With `--checksum` it exited 1, and copied nothing. The same happens after both stores of a file are lost.
- **Cause:** `sameContents` (`access/treecopy/file.go`) goes by size and time, and never asks whether the grid has the contents. With `--checksum`, an error in reading the destination fails the file.
- **Fix:** a file on the grid is kept only if a site has all its contents. With `--checksum`, one that is found damaged is copied again.
- **Test:** `TestX3042...` in `test`.
- **Cost:** one more request for each file on the grid that may be kept.
