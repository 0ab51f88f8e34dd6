# 790. Breaking many paths, and the relays' lanes

*2027-01-10.* A second reading of [741](741-walks-and-many-paths.md) and [750](750-what-a-relays-byte-costs.md), and then trials on real processes, by someone who wrote neither.

## Found

All five came from reading. No random trial met one.

| | |
|---|---|
| [X5090](bugs/X5090-a-second-put-saves-an-empty-file.md) | A `Put` that was tried again with the same open file saved an empty one. Fixed |
| [X5092](bugs/X5092-a-purge-goes-by-an-old-listing.md) | `find` could judge a file by a listing as old as the walk. Fixed |
| [X5091](bugs/X5091-mv-races-with-itself-through-a-link.md) | `mv` into a linked directory failed where moves in turn succeed. Fixed |
| Of many unknown outcomes, only the first was told | Each is now. Ctrl-C prints one line |
| Others can see `mv data DONE /out` in either order | At first it was only listed under what breaks. [The order is now kept](741-walks-and-many-paths.md#the-order-is-kept-by-default) |

By reading, one more difference from taking paths in turn remains: when a quota has room for only some of the moves, chance picks which.

## Tried, with nothing found

| what | how |
|---|---|
| `mv`, `rm` and `chmod` | 300 random trees with hard and symbolic links, half after the fixes. Up to seven paths in one command, against one command for each: the same trees and exit codes. Lines that `mv` refuses as a whole were not compared |
| The same under faults | `mv` of about 4,000 files with its primary killed, with Ctrl-C, and with both sites frozen and then Ctrl-C. Each time the two directories held 4,000 names between them |
| Races in the commands | 612 paths through a mount for ten commands, under the race detector; 40 `stat`s of 600 paths at once |
| Reading ahead through a mount | Six sparse files, a source that was being rewritten, and Ctrl-C. A copy was whole, or a true start of what the same mount was writing, or refused |
| WebDAV | Six copies at once of 203 files. The gateway peaked at 256 MiB |
| Relays | Both relays, two stores and some readers under the race detector, with caches of 2 and 3 MiB, and a reader that quits early. A relay was frozen and one killed, a store killed and two frozen. Over 130 reads of 24 MB were right, and no relay was told to discard a block |
| Beside 0.4.0 | Reads through old and new relays, stores and mounts at each step of an upgrade, and through `finish-upgrade` |
| Narrow paths | A save of 3 MB at 1 Mbit/s took 28 s. A read through relays at 0.5 Mbit/s was right |
| The new unit tests | Six of them 24 times, eight at once on one core |

Not tried: scoped tokens, snapshots in a walk, pins on a hung disk, and a stalled path between a client and its relay.
