# When a copy may be deleted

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
a disk that has made fewer: see [breaking-it-on-purpose.md](breaking-it-on-purpose.md).

**Later still.** The low-water mark, the spared uploads and the count of writes are gone. Copies were still deleted on inference, and
some were the last: see [comparing-inventories.md](comparing-inventories.md).
