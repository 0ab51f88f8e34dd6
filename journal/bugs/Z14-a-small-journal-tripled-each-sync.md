# Z14. With a small journal and a slow disk, a save took over a minute

- **Found by** CI, on seed 179948203532657 of the whole-grid simulation.
- **Showed:** one site was left, and its standby's disk took 2 s to sync. Making a directory, a file in it and closing that took 70 s, until a cut gave `EIO`.
- **Cause:** nothing hung, and the standby could not be dropped. A `journal_bytes` of 128 KiB gave segments of 8 KiB, half of it the header, and batches of 4 KiB. So each batch began a segment, at one or two more syncs. The journal took 4 KiB in 4 to 6 s, and fell 30 KB behind. The default has segments of 8 MiB.
- **Fix:** a journal under 1 MiB has fewer, larger segments. With the same faults most batches then took 2 s, and the backlog stayed under 7 KB.
- **Test:** `TestZ14ASmallJournalSharesItsSyncs`.
- **Not done:** syncing a segment's header with its first batch would save one more sync, but changes what a power cut can leave.
