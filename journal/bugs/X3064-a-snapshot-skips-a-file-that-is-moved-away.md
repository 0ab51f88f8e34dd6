# X3064. A snapshot is confirmed without a file that was moved away meanwhile

- **Found by:** independent testing of confirmations.
- **Class:** loss.
- **Promise:** a snapshot is at both sites when the command returns.
- **Showed:** a file was moved to another project while `snapshot create` waited for a catch-up. The command succeeded. With the other site lost, the snapshot's file gave `EIO`.
- **Cause:** `EachSingleSite` reads its queue page by page as the copies are made, and `MayBeInSnapshotOf` goes by the project that the file has by then. This is what is left of Y27.
- **Fix:** `Vouched.InSnapshot` judges by the inode and its names as that snapshot has them. So it also covers a file that is removed meanwhile.
- **Test:** `TestX3064ASnapshotWaitsForItsFilesWhateverBecomesOfThem`.
