# X1742. No failover onto stores whose disks were full

- **Found by** the audit's story `small_files_are_vouched_for_between_two_absences`. It was in no release.
- **Showed:** one site's stores were full to the last byte, and the other site died. Each new primary resigned after 8 s, since "too few stores answer to record the membership". With no primary, nobody could delete to make room.
- **Cause:** a membership [takes effect only once it is recorded](../135-the-stores-remember.md), and a store recorded it by writing a new file. The stores' logs had `ENOSPC` for that file.
- **Fix:** a store allocates `milestone.slots` when it starts, and overwrites its two slots in place, each with the same milestone. That is two syncs, as before. The file of 0.2.0 is used until a milestone says more than that release can read.
- **Not taken:**
  - *Giving up the ballast.* It is gone by then, and whatever filled the disk takes the room.
  - *Writing the slots in turn.* Damage to the later slot would look like a torn write, and the store would go back to a milestone older than one that it had confirmed.
  - *Padding the old file.* Release 0.2.0 reads only an exact line.
- **Left:** a copy-on-write file system, such as ZFS, may refuse even an overwrite when it is full. So does any disk that has had no 8 KiB free since this release first ran on it. Such a store [says that it cannot record](X1664-a-store-that-could-not-write-vouched-for-its-site.md), until some room is freed on it.
- **Tests:** `TestX1742...` and `milestonefile_test.go` in `internal/store`.
