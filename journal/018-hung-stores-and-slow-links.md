# 18. Telling a hung store from a slow one

*2027-01-04.*

A paused store must be passed over in a second or two. But in a storm an upload may rightly take minutes. All of this was
reasoned, not measured.

- **A deadline for each upload** cannot suit both.
- **Progress on the upload's own stream** stops when it waits its turn, or when the far hop is the slow one.
- **Chosen: no operation has a deadline, and the store is watched instead.** While a store is in use and has been quiet for
  0.2 s, it is pinged. After 1.5 s of silence, all operations on it fail, and it is not chosen again until it answers. The
  near store watches the far one in the same way, and says which hop failed. A store whose disk has kept one operation
  waiting for 20 s fails its pings.

The first version pinged on the connection for small requests. On a very slow link that ping waits behind the sender's own
small uploads, so a second ping goes after 0.5 s on a connection that carries nothing else.

When the far hop fails, the near one finishes, and another far store then fetches the blob from it. Switching the far hop
in mid-stream would be quicker for a large file, but fetching is needed anyway, for repair and for a change of mode.

## A disk that hangs under a live store

An audit hung one store's disk under load. Reads that had gone to it waited 21 s beside a sound copy, and `status` said that all was
safe for 20 s. The first two options were only reasoned about.

- **Hedging every read that is slow** sends a busy site's reads across the link, where they compete with saves.
- **A limit of a second or two on the disk** gives up on every disk that is busy.
- **Chosen: the store says in its pings that its disk has kept something waiting for 1 s.** Only then is a read that stands still
  hedged: another copy is asked for the next 256 KiB, and the first to answer carries on. The slow copy is kept as a last resort. Such a
  store is also the last choice for new copies. And a disk that finishes no write for 5 s while something waits is hung, since a busy one finishes some.

In the audit's story the longest read now took 1.1 s and the longest save 6.5 s, and `status` told after 6.2 s (one run). Uploads are not
hedged. The first try had 0.5 s for 1 s, and a starved machine then sent a read across the link from a disk in memory.

## A wrong first guess about memory

A stream may have 8 MiB waiting in the store, so the first version allowed a credential 32 uploads of files that were still
being written. The others were to wait until their file was closed. But the file engine holds a writer back when it is
32 MiB ahead of the stores. One program writing to a few hundred files in turn would have waited for itself for ever.

Now 1,024 are allowed, and the store tells each how far it may send. Those that are moving share 128 MiB. Closed files
still take turns, 32 at a time, so that they finish one after another.

This bounds the memory that honest clients cause. A modified client can ignore it and fill the transport's window on every
stream that it may open.

**Later.** What such a client can make a store buffer is now bounded too: see [entry 43](043-per-account-limits.md).
