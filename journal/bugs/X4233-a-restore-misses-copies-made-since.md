# X4233. After a restore at one site, files whose copies there are newer than the backup give `EIO`

- **Found by:** independent testing of the operator's tools.
- **Promise:** after a restore, files that have not changed come back whole; those that repair has moved do once their stores have been listed.
- **Showed:** a backup was taken while Southmere was down. It returned and caught up. Northgate and all the metadata were then lost, and the backup was restored with `--lose northgate`.
  The files of the outage gave `EIO`, for the 45 s that were tried, though `fsck` called their copies at Southmere sound. `node remove --force` of two of Northgate's stores cured it. `node release` deleted none of them.
- **Cause:** a copy that is taken back counts only once repair has read it through. With two copies recorded at Northgate the blob is in the queue `OneSite`,
  which `internal/meta/repair/queue.go` passes over while a site is away, both in choosing a queue and in `canReplicate`.
- **Fix:** in an outage a second cursor goes through `OneSite`, and only has such copies read through. It comes back to no other entry.
  A blob that takes back a copy moves to the end of that queue, so the cursor meets it again. It proves only what is withheld from readers, for which there is a digest to judge by.
- **Not chosen:** calling such a blob `Endangered`. Its queue follows from its record, so entries that earlier releases stored would be in the wrong one.
  Letting the first cursor run would read the whole queue again and again through every outage.
- **Cost:** in an outage each primary reads each entry of `OneSite` once. That was not timed. No format changes.
- **Test:** `TestX4233...` in `internal/meta/repair`; it fails without either half of the fix. The script that found the bug, on real processes, failed before the fix and passed twice after it.
