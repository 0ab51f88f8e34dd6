# X1424. A snapshot of a running store can vouch for a large copy that it lacks (open)

- **Found by** a tester of the servers, by reading.
- **Shows:** in a test of the disk alone. A large copy has its serial and is being synced, a later small copy is logged, and a snapshot is taken. If that is put back, its last serial covers the large copy,
  so the catalog counts it until the background comparison or a reader misses it. The file is lost only if its other copy goes first.
- **Tried:** sync the file under a marked name in `incoming` before it gets a serial, and count such a leftover as a finding at the next start. That passed this test. At first it made every
  power loss compare the whole inventory, which a fourth sync cured. It was dropped because `TestX60...`, which holds the present order, failed, and the change came too late to have that replaced and checked.
- **Left to try:** the same, with that test replaced, and the finding made durable before the leftover is removed. It doubles the syncs of each large copy.
- **Test:** `TestX1424...` in `internal/store/disk`, marked as a known bug.
