# 249. A relay that cannot read

*2027-01-08.*

**Problem.** Compute nodes with no route out could not mount. And a job's nodes each fetched their own copy of an input from the same two stores: 40 readers of 200 MiB drew 8,042 MiB from the sites.

## Forwarding
A relay serves the `Forwarder` of [229](229-a-way-round-a-cut-path.md), so that logic exists once. It learns the stores' addresses from the metadata servers, since an added store is in no client's `cluster.toml`.
Its credential may make four calls, and the transport refuses all others. Giving it a `Router` was the first plan, but it could then have read whatever `nobody` may.

- A client sends all its connections through one relay, so that a fault hides every server or none. Metadata and contents each have their own connection to it.
- It leaves a silent relay after 1 to 3 s, and only for one that has kept answering meanwhile ([X2041](bugs/X2041-load-moved-clients-between-relays.md)). The direct route is one more way out, taken a second later.
- A relay that hears no metadata server fails its check, so its clients leave it as if it hung.

**Wrong guess.** Checks had no deadline, on a connection that the transport was told to leave alone. When a relay lost power and came back, a check stayed stuck on the old connection for up to 30 s.
The other relay's hang then gave `EIO`. The simulation found that in 2 of 16 seeds.

## The cache
| option | |
|---|---|
| The relay holds the centre's credential, and clients trust its checksums. | It reads everything, a thief gets the centre's files, and a bad block is a wrong answer. |
| A client asks a store for each block's SHA-256. | Every reader still connects to the stores, and calls one for every block. The stores must hash, and cache hashes. |
| A store encrypts the block, and gives each reader the key. | No hashing, but the same calls. |
| **The key comes from the seal of the layout's pass.** | Every reader has that already, a store can work it out, and the relay never sees it. |

Only the last was built. HMAC-SHA256 of the range and the blob's checksum, under that seal, gives a name and an AES-GCM key. The relay keeps blocks by name. A store encrypts only under the name that it works out itself,
so no client can file other bytes there. The client's check is the GCM tag. A block that fails it is read from a store, and dropped from the cache; it never becomes a report against a copy.
The price is that anyone who may read a block has its key, and could forge it with a relay's help.

A pass never expires, so the name alone would outlive a revocation. The relay therefore has a store judge each grant, and takes its word for 10 s. That is one trip to a site for each file that a client opens,
so a hit on a small file saves bytes and not time. Remembering the answer for a credential and an inode would spare the trip, but would serve a request whose own grant is bad.

A block is whatever range the client's own cache asks for, cut at multiples of 1 MiB. Readers whose caches ask in other sizes have those ranges fetched again. Blocks are kept only in memory; a disk was not tried.
Rendezvous hashing gives each block to one of a centre's relays.

**Checked** by `relay-fails` in the table of faults. The simulation allows it 5 s, gives that mount no route out, and puts relays under a third of the other seeds that have a centre.

## Measured
By `twinfs-test bench hot-file` and `bench python`, at 9 ms, with everything on one machine. Every byte of the file is compared.

| case | cores | relays | seconds | MiB from the sites |
|---|--:|--:|--:|--:|
| 40 clients read 200 MiB | 4, busy | 0 | 12.2 | 8,042 |
| | | 2 | 8.7 | 201 |
| 200 clients read 100 MiB | 4, busy | 4 | 64 | 108 |
| 1,000 clients read 200 MiB | 32 | 4 | 65, 62 | 1,062, 1,018 |
| 8 mounts start Python | 4, busy | 0 | 3.9 | 252 |
| | | 2 | 5.5 | 39 |
| 100 mounts start Python | 32, contended | 0 | 14.9 | 3,198 |
| | | 4 | 10.7 | 132 |
| | 32 | 4 | 5.2, 5.4 | 134, 133 |

**Missed.** The goal for 1,000 clients is 60 s and 250 MiB. The processors were nearly all busy, with every client in one process. Why each block was fetched five times was not found.
Starved clients may have lost their connections to a relay, or met its limit of 10 s on sending a block, and gone to another relay or a store.
