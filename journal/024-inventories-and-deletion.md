# 24. Inventories, and when a copy may be deleted

*2027-01-04.*

## When a copy may be deleted (2027-01-04)

A receipt is a store's word that it has a copy, and a client can present it at any time. So an abandoned upload must
not be deleted while its receipt could still be committed, and a dead copy's receipt must not work twice. All of this
was reasoned, then tested against a model; none of it is a matter of speed.

- **Receipts that expire** would make saved data depend on clocks, and would fail a slow writer's first gigabyte.
- **Deleting when the session ends** leaks for as long as a mount runs.
- **Chosen: a low-water mark for each store.** A store numbers its copies, and its *low-water mark* is the number up to which their fate
  has been decided. The primary's *sweep* lists the copies that are a grace period old. One transaction raises the
  low-water mark over them, and decides the fate of each that the catalog does not know. Such a copy is taken back into use if
  a blob lacks one, spared if its writer is alive and holds the file, and otherwise dead. Below the low-water mark only spared
  uploads can be committed, and nothing above the low-water mark is deleted.

Taking copies back is what makes it safe to give a store up: if it returns with the last copy of a blob, the file can
be read again.

Grace periods are counted on a clock that starts at each promotion and stands still while the primary does. A site
that rejoins gets a whole period before anything there is deleted.

Two cases stop all deletion at a site until `twinfs node release`: a forced promotion, and a store that the catalog has
never seen arriving with copies. In both, what looks abandoned may be somebody's only data.

**Known gap.** A disk that is rolled back is noticed by its last serial, and then swept again from the start. If it took
no copy after the backup, and only deleted some, the serial is unchanged, and those copies are not found again until
the store is given up or rolled back further. They cost space, and are never read.

**Later.** That gap is closed. The catalog keeps the number of the write that made a store's last deletion, and sweeps
a disk that has made fewer: see [entry 34](034-mutation-testing.md).

**Later still.** The low-water mark, the spared uploads and the count of writes are gone. Copies were still deleted on inference, and
some were the last: see the next section.

## Which copies exist: compare inventories, and judge at the moment of deleting (2027-01-05)

### The problem

The catalog inferred what a disk held from about ten fields: a low-water mark, a swept mark, spans of lost serials, a count of writes,
spared uploads and more. All assumed that a store's disks are prefixes of one history. A review broke that four ways, each with a test:

- A real disk that returned after an empty one was never taken back: 40 of 40 files lost, with 80 intact copies.
- After a second swap the catalog counted a copy that was not there.
- A store that had been given up returned with the last copy of a file. The recorded holders had burnt, but were only marked down,
  so the copy was deleted as surplus.
- `close` accepted a receipt from a store that had been known to be dead for twelve seconds.

### Options

All were reasoned; only the last was built.

- **Patch each case.** Each patch needs another field, and the next order of disks breaks it.
- **Copies belong to a disk's identity.** That tells disks apart, but not a disk from its backup or its clone, so an inventory is needed anyway.
  Serials already begin with an incarnation that the primary grants, so they are unique across disks without it.
- **A whole inventory at every start,** as HDFS's block reports. The simplest, but after a power cut it reads the index of every copy
  in the grid, and until then no file could be appended to.
- **A digest of the serials, kept on both sides.** It would prove an ordinary restart in one message. But a deletion in flight at a crash
  spoils it, and the disk's engine would have to keep it through every kind of recovery.
- **Chosen: one number for each store, the serial through which index and disk have been compared.** A stamp on the disk says only how far to set it
  back. A wrong guess there is found by the audit, which compares everything again, slowly, for ever.

[docs/repair.md](../docs/repair.md#which-copies-exist) has the rules. A restart, a wipe, a rollback, a swap, a restore and giving a store up are now one
operation, `endIncarnation`, followed by the same comparison.

### What needed care

- **The index is read before the store is asked.** In the other order, a copy that is made and committed in between looks missing.
- **Stale answers.** A list from before a deletion would bring the deleted copy back. The store's row has a revision, which every comparison and deletion
  checks and raises. The simulation does such work late and twice on purpose.
- **A condemned copy that is needed after all.** The order to delete it may still be on its way. Orders name an incarnation, so the catalog ends the
  incarnation, compares again, and only then takes the copy back.
- **A copy that is taken back may be torn,** if repair was writing it at a crash. Reading each through first would keep a returned disk's files unreadable for days.
  So it joins the layout at once, where readers check every block, and counts only after it has been read.
- **Surplus copies.** "Up" is up to three seconds old and says nothing of rot. So the copies that are to stay are read through before another is deleted.
  That costs two reads of each blob that a returning site catches up on, in the background.
- **Giving up.** One running store used to be enough to give up all the others at its site. Now the running ones must be at least as many as the silent ones,
  like Ceph's `mon_osd_min_in_ratio`. The price: two dead stores of three wait for an operator.

### Saves on a base that is in doubt

With any store down, each save and open looked at every blob of its file: 240 ms of the sequencer for 60,000 blobs. Now the file's head has a bit for
each store that it uses, and one key has a bit for each troubled store. If they meet and the file has more than 64 blobs, the look is taken outside the
sequencer, and its finding is recorded until some store or blob gets worse. In a file of 4,096 blobs on 1,000 stores, a save and an open
together read at most 20 keys in each of these cases (`TestASaveOrAnOpenNeverLooksAtEveryBlobOfALargeFile`).

Saves that wait for a copy used to poll every 10 ms each, and went on waiting when the store came back. Now one of them works for all that wait on the file,
and news of any store makes it look again.

### Left open

- The audit's place is in memory, so each new primary starts from the first serial. At its slowest, in a grid of 1,000 stores, it compares 20,000 copies a second.
- A store whose disk is read-only is treated as down, though its copies could be read.

### Later: deletions that a failover interrupts

In a storm on 987 nodes a site was destroyed, and the new primary warned that seven stores of the other site lacked copies, 14 in all. That reads as lost data.
A deletion has three steps: the verdict is committed, the store deletes, and that is committed. A primary that dies after the second leaves an entry with no copy, which the next one's
audit finds. Such a copy counts for nothing, its receipt is refused, and it is not taken back until the disk has been compared again. But the warning did not tell it from a live one.
`TestADeletionThatAFailoverInterruptedIsNotReportedAsALoss` gave the same warning in this way. Now copies of the deletion queue have a message of their own.

That the 14 were such copies is inferred, as the log does not name them. Deletion at that site was due to resume 2.5 s before the other was destroyed. The warnings all came in the 44 s in which each store has its first audit.
The stores had not restarted, and had found nothing wrong. And the replication queue did not change by a file or a byte while the last 8 were forgotten; for the first 6, new saves hide that.
