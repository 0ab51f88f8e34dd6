# X3040. Deleting on full metadata disks stops the grid

- **Found by** independent testing of the operator's tools.
- **Class:** hang.
- **Promise:** with full metadata disks, reading and deleting go on. The status says so too.
- **Showed:** files filled the four metadata disks, of 256 MiB each, and nothing else wrote there. `rm -r` in a project with a snapshot then used up the reserve and the ballast. All four servers stepped aside, and could not open their databases again. Nothing could be read, and `snapshot delete` failed. Only larger disks would help. Projects get snapshots by default. The files had 30 kB of attributes each, to fill the disks soon.
- **Cause:** a removal lacks `TakesSpace` (`net/wire`), so `submit` (`meta/primary/changes.go`) lets it through. Under a snapshot it writes an image of the inode and its attributes (`namespace/preserve.go`), while the old keys await compaction. Nothing bounds that. By the code, `chmod -R` does the same. Read, not patched.
- **Fix:** while the disks are full, changes may keep 8 MiB in all for snapshots. After that such a change gets `ENOSPC`, and the snapshot must go first. Other removals go on.
- **Test:** `TestX3040OnAFullDiskRemovalsKeepOnlySoMuchForSnapshots`.
- **Cost:** that refusal, of removals that would have freed nothing.
