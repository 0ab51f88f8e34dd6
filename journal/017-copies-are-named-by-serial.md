# 17. A store names its copies by serial

*2027-01-04.*

The same blob can reach a store twice: a client retries after a pause, repair races with it, or a modified client does it
on purpose. A store gives each copy a number, its *serial*. The catalog records a copy as (store, serial), and sweeps
away serials that it does not know. What should the second upload do? The options were reasoned, not measured.

- **Give the old serial again.** It may be below the sweep's low-water mark, or a deletion for it may be on its way. The client
  would then be refused for ever, or commit a copy that is about to vanish.
- **Give the one copy a new serial.** If the old serial was committed, the sweep finds a serial that the catalog does not
  know, and deletes the only bytes. A late duplicate, or anyone with a write grant, could destroy a saved copy.
- **Several serials that share one set of bytes.** This is safe, but needs a second index by blob, reference counts, and
  a byte-by-byte comparison, since CRC-32C is easy to forge.
- **Chosen: every upload is a copy of its own.** Reads and deletions name the serial, and the inode and blob must match.
  Nothing that arrives later can touch an earlier copy.

So a store does not refuse different bytes under a name that it has seen. They become a stray copy, and the primary
accepts only receipts that agree on size and checksum. A duplicate takes space until the sweep. In return the index is
keyed by a number that only rises, and listing by serial is a plain scan.

What is left: a writer who forges a CRC can give the two sites different bytes for its own save.
