# T17. `salvage` missed a file that the lost history had only compacted

- **Found by** the review of 0f0cbb5.
- **Showed:** the file gave `EIO`, and the advised `node release` deleted its only copy.
- **Cause:** only changed inodes were compared, and compaction changes none.
- **Fix:** files whose layouts changed are compared too, if the grid is short of a copy of a blob that the lost history no longer had.
- **Test:** `TestT17AFileThatTheLostHistoryCompactedIsSalvaged`.
- **Cost:** a second pass over the changed keys.
