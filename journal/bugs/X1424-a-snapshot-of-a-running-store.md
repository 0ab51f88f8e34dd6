# X1424. A snapshot of a running store could vouch for a large copy that it lacked

- **Found by** a tester of the servers, by reading.
- **Seen:** a large copy has its serial and is being synced, a later small copy is logged, and a snapshot is taken. If that was put back, its last serial covered the large copy,
  so the catalog counted it until the background comparison or a reader missed it.
- **Tried first:** sync the file under a marked name in `incoming` before it gets a serial. That doubled the syncs of each large copy, and changed an order that `TestX60...` holds.
- **Fix:** every frame of the log records the lowest serial whose file is not yet synced, in a number that was always zero. A store registers with the serial below that. The mark lasts
  through probes and restarts, until an incarnation has been granted. Release 0.2.0 ignores the number and the index's new key, and its primary needs no change.
- **Cost:** no sync. After a power cut in mid-upload the comparison starts a few serials earlier.
- **Test:** `TestX1424...` in `internal/store/disk`.
- **Attacked,** by reading: an upload that is given up leaves its mark until the next frame, which only makes the store vouch for less. No order of events was found that vouches for more.
