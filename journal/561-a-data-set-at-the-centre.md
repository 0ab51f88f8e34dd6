# 561. A data set at the centre

*2027-01-10.*

**Problem.** A relay cached only in memory ([249](249-a-relay-that-cannot-read.md)). A training set that outgrew it came from the sites in every epoch, so users copied to scratch. The options below were reasoned, and only those in bold were built.

## The disk
It has a file for each block, as the store sent it. Nothing is synced and the relay checks only lengths: each reader verifies a store's signature anyway, and has a bad block dropped.
The mount's disk cache was not reused. Its keys, checksums and ledger of guesses are all of no use here, and it cannot run on the simulation's disks.

A disk that hangs would pass the relay's checks and hold every reader. So a reader waits 5 s, and nobody asks the disk again until that call has returned.

## Short reads
A block's name covers its range. A mount asks in four sizes, so random reads of a pinned HDF5 file would all have missed.

| option | |
|---|---|
| Pin every size. | Four times the disk. |
| Always ask for the whole MiB. | A read of 4 KiB would cost 256 times that, from the sites too if it is not pinned. |
| **A block of leaves, under one signature.** | A request names its own range and the MiB around it. The relay sends the leaves of 64 KiB that it touches if it has that MiB, and otherwise fetches just the range. |

Leaves wait behind the gate, and so do pins.

## Pins
The relay cannot name a file's blocks, having no pass. So the command walks the tree, the mount opens each file for that user, and the relays fetch. No contents reach the mount.
A pin is a set of block names, and names never come to mean other bytes. So there is nothing to invalidate, and a changed file simply misses.

Each relay holds a user to a limit by itself, as the blocks spread evenly. The user is the one whom the centre's credential names.
The relay learns the path at the top of a pin, so that any mount can list it. Encrypting that would need a key that all a centre's mounts share and that outlasts their credential.

**Left.** A name also covers the blob's copies, so a pin does not follow a copy that repair moves. A first open at each relay still asks a store about the grant.

## Users with no route
The relay now forwards for a user whom its centre has mapped, which it asks a metadata server. A token must first be exchanged, so a guest may reach those servers too. The cache stays closed to both: stores admit blocks only for a centre or an administrator.
A client could have tried every centre's relays unasked, but their addresses are private and may collide. So the user names the centre.

## Measured
By `test/measure/centre.sh`, with two relays, at 9 ms. The whole grid shared four idle cores, and had its disks in memory, so **no real disk was timed.** Before, each relay had 512 MiB of memory; now it has 256 and a disk.

One run each, of 2,560 MiB in files of about 160 kB, read in random order by 32 processes through a mount that caches 256 MiB. Every byte was checked.

| | before | pinned |
|---|--:|--:|
| the pin | | 5.0 s, 2,696 MB from the sites |
| the first epoch | 15.5 s, 3,036 MB | 9.5 s, none |
| the second | 13.6 s, 2,672 MB | 7.0 s, none |

The relays' processor time, in seconds for each GB that they served. These are three runs each, taken in turn, but for the last row.

| | before | now |
|---|--:|--:|
| a large file, from memory | 0.78 to 0.87 | 0.79 to 0.88 |
| from the disk | | 0.86 to 0.98 |
| as it is first fetched | 1.8 to 2.1 | 2.3 to 3.1 |
| the second epoch above | 2.8 | 1.4 |

**Wrong guess.** Sending blocks without a copy was to bring 1.35 down to 0.9. It gained nothing that shows: with one reader, the code before it already took under 0.9. The 1.35 was from a crowd, which was not measured again.
Writing to the disk makes a first fetch dearer. Small files miss the goal; their figure includes forwarding the mount's look-ups.

**Not measured:** 1,000 readers of one file, which needs separate machines.
