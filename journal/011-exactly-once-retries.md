# 11. Exactly-once retries: remembering outcomes without deleting them

*2027-01-04.*

**Problem.** A retried change must happen once, so each change stores its outcome until
the client's *low-water mark*, the oldest change that it still waits for, passes it. At 20,000
saves a second that is as many short-lived records, and transactions run one at a time.

**Options** (reasoned, not measured):

- *A key for each change, deleted by a scan up to the low-water mark.* The scan crosses the
  tombstones of earlier deletes, on the hottest path.
- *The same, deleting each id from the old low-water mark to the new.* No scan, but a tombstone
  for every change, and a client that jumps its low-water mark chooses how much work is done.
- *All in the session's value.* With thousands in flight, every record carries them all.
- *256 buckets for each session, by the id's low byte.* Writing to a bucket drops what
  the low-water mark has passed. One Get and one Put, and Pebble compacts overwrites away.

**Choice.** Buckets. With one change in flight, the bucket is 21 bytes of a 244-byte
record for a create with a save, and the low-water mark 13 (`BenchmarkCreateAndSave`).

**Wrong first guess.** We meant to keep the low-water mark inside each bucket, which is enough
for exactly-once and saves a key. But a straggler that the client had given up on could
then still run after later changes. So the low-water mark has a key of its own.

**A trap.** A retry's reply is rebuilt from the present state, and nothing makes a retry
resemble its original. Rebuilt from the request, a create for reading that was repeated
as one for writing would get a write grant. So the outcome holds the inode and the rights.

**Later: the present is not the change's own work.** An audit found two faults in that rebuilt reply, when another client
had saved between a commit and its answer. A maker took that save for its empty file and skipped its `O_TRUNC`, which left a
mixture of two saves. A `PutStat` got the rival's version, so its next `If-Match` replaced what it had never seen.

- *Remember the whole reply.* A layout has no small bound, and its blobs may be gone by then.
- *Only say that the reply is a repeat.* Then no save in flight at a failover would have a usable ETag.
- **Remember the generation and size.** That is two bytes more for an empty file and three for one of 4 KiB (reasoned from the encoding).

A create that saved nothing is now answered as the empty file that it made, just as if the first answer had been slow. Any
other reply shows the present, and carries `Made` if the generation has moved. A `Put` reports that version and size; its times
and mode may be later ones. An open file, a lock and a `chmod` want the present, as `fstat` would give it.

**Inode numbers** have a like problem: clients choose them, out of order, and must never
reuse one. A high-water mark would refuse honest late creates. Instead a reclaimed inode
leaves one bit until its session ends, so a create pays one Get and no Put.
