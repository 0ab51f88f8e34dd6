# 421. The core, checked against each promise

An independent check of 672658a4, on real processes. It found no loss and no wrong answer. It found one way in, [X3852](bugs/X3852-a-link-outlives-its-seal-key.md), and three waits or errors:
[X3850](bugs/X3850-a-close-gives-up-on-a-rebooting-site.md), [X3851](bugs/X3851-reads-wait-with-a-save-for-dead-stores.md) and [X3853](bugs/X3853-a-finished-command-holds-up-a-removal.md).

## The method

The load and its checker were written afresh, and are not kept. They borrowed only the audit's code for starting a grid and calling it.
About 50 clients, nearly all ordinary users, worked through both gateways, the command and six mounts. Those had an administrator's, a centre's or a user's credential; one wrote behind, and one used relays.

Every call was recorded. The checker required that:

- a read is one whole save, and never one that was refused. Unflagged, it is no older than any confirmed or seen before; flagged, than any confirmed before the fault;
- a confirmed append is there once, and a refused one never;
- a race for a name has one winner, and a counter under a lock never repeats;
- a directory that is changed through one mount after another equals its twin on a local disk;
- one site confirms saves in a cut, and their marks name one site while the other is dead.

Three runs made 208,000 calls, with no violation. One had 14 spells of 14 random, overlapping faults and cures. Each ended by reading from each site alone, and `fsck` found no damage.
Two records were falsified in seven ways each, and the checker noticed all.

## Each fault

Each is one trial. Up to six grids shared four of 32 cores, beside other work, so the times are upper bounds. *Load* is the whole machine's average.
The times are the longest, in seconds: of a whole save or new name; of any change, which includes partial saves and queueing for the lock; and of an open, read and close together.

| fault | save | any change | read | flagged | errors | load |
|---|--:|--:|--:|--:|---|--:|
| none | 0.4 | 1.2 | 0.3 | 0 |  | 30 |
| a store dies | 0.7 | 2.0 | 0.7 | 0 |  | 37 |
| a store hangs | 1.6 | 1.6 | 1.5 | 0 |  | 38 |
| a store fills | 0.2 | 0.5 | 0.3 | 0 |  | 35 |
| a store rots | 0.2 | 0.6 | 0.2 | 0 |  | 34 |
| a centre loses the primary's site | 2.2 | 2.2 | 1.3 | 0 |  | 32 |
| a centre loses the other site | 1.6 | 2.0 | 1.6 | 0 |  | 30 |
| a relay dies | 0.4 | 0.5 | 0.3 | 0 |  | 28 |
| a relay hangs | 1.8 | 2.0 | 1.4 | 0 |  | 28 |
| both relays hang | 2.5 | 2.5 | 2.8 | 0 |  | 26 |
| a site's stores fill | 0.3 | 1.9 | 0.3 | 0 | 435 ENOSPC | 23 |
| a site's stores die | 34.9 | 34.9 | 33.0 | 0 |  | 17 |
| their disks hang | 40.8 | 40.8 | 26.7 | 0 |  | 24 |
| the primary dies | 2.0 | 7.7 | 1.9 | 0 |  | 42 |
| the primary hangs | 2.8 | 6.5 | 2.4 | 0 |  | 47 |
| a follower hangs | 2.0 | 4.5 | 1.8 | 0 |  | 52 |
| a follower is slow (full speed after 9 s) | 3.5 | 15.7 | 2.7 | 0 |  | 49 |
| the primary returns empty | 2.1 | 2.7 | 1.9 | 0 |  | 48 |
| a site returns on old disks | 2.3 | 6.7 | 2.0 | 0 |  | 51 |
| a site returns empty | 3.0 | 5.5 | 2.3 | 0 |  | 51 |
| the witness dies, then the primary | 2.3 | 5.7 | 2.0 | 0 |  | 55 |
| the lease holder dies | 3.3 | 17.4 | 3.1 | 0 |  | 70 |
| the lease holder hangs | 2.5 | 5.3 | 2.8 | 0 |  | 75 |
| the other site dies | 3.0 | 8.9 | 2.2 | 0 |  | 78 |
| the link is cut | 7.1 | 9.7 | 1.9 | 741 | 342 EROFS, 40 read ENOENT, 18 ENOENT, 8 EIO | 73 |
| it is cut one way | 7.1 | 17.9 | 3.6 | 755 | 339 EROFS, 26 read ENOENT, 19 ENOENT, 8 EIO | 74 |
| the lease holder is cut off | 8.7 | 10.6 | 8.6 | 423 | 221 EROFS, 13 read ENOENT, 6 EIO, 5 ENOENT | 77 |
| a path to the witness is cut | 0.8 | 6.0 | 0.7 | 0 |  | 78 |
| a site and the witness die | 6.7 | 7.5 | 6.5 | 1399 | 1137 EROFS, 21 EIO | 86 |
| a site, then a metadata server | 9.0 | 15.0 | 5.8 | 728 | 394 EROFS, 22 EIO | 81 |
| a metadata server, then the other site | 8.6 | 10.9 | 5.7 | 807 | 469 EROFS, 20 EIO | 73 |
| two stores, then the other site | 7.1 | 8.1 | 6.8 | 978 | 679 EROFS, 14 EIO, 2 read EIO | 65 |
| one store is left | 17.5 | 21.4 | 14.7 | 0 | 729 EROFS, 105 read EIO, 54 read HTTP 503, 6 of `cat` | 53 |
| a sole site's nodes restart in turn | 4.8 | 11.6 | 2.9 | 0 |  | 48 |
| the stale site returns alone | 8.0 | 13.6 | 8.8 | 917 | 777 EROFS, 11 EIO, 1 read HTTP 503 | 61 |
| the lease holder dies in a catch-up | 2.5 | 13.1 | 3.8 | 0 |  | 84 |
| every server dies, for 2 s | 4.9 | 5.1 | 4.6 | 83 | 8 EROFS | 81 |
| a switchover | 0.3 | 0.5 | 0.2 | 0 |  | 78 |
| 1% loss at 50 Mbit/s | 0.5 | 0.6 | 0.3 | 0 |  | 72 |

Every error is one that its row allows, but for one failed read, in each of two runs, as the sole site died and the stale one started. Each `ENOENT` came in a cut, for the twinned directories, which the other site was changing. The reads of 27 and 33 s are X3851.
A cut to the primary's machine alone was not tried, since the lab cuts only between places.

## Jobs through a site's death and then a store's

On three mounts, jobs copied a source tree again and again, and kept twelve files of up to 68 MiB open. A site went after 14 s, and a store at the other 14 s later.
In five runs, the first begun by `go run ./cmd/twinfs up`, the store was killed, wiped or paused, or its disk hung or failed.

No call failed. All 7,480 files read back right from the returned site alone. While the store was away, every file that had been closed in the outage read right, and 1,086 older ones gave `EIO`.
Of the 60 long closes, 35 waited for the copy to come back, for up to 38 s.

## The promises

The numbers are those of a list of 168 that was drawn from the manual of 0.3.0, and are not the audit's. Most rows make several claims, of which only some were tried.

| how | rows |
|---|---|
| the records and jobs above: saves, freshness, one writer, flags, faults, repair, and mounts' basic rules | 1-7, 10-12, 15-17, 19-21, 23-27, 30, 31, 34, 40-55, 57, 58, 64, 65, 74-76, 83 |
| 4,000 requests with known answers, recorded through 17 faults: commands, WebDAV, S3, projects, the net, versions, snapshots, roles, tokens, links and accounts | 95, 97, 98, 100, 101, 104-106, 108-110, 115-121, 124, 127, 128, 130, 134, 135, 137, 140-143, 146, 148-150, 153-156 |
| 2,492 saves in Go, through seven faults; none had an unknown outcome | 99 |
| one story each, most with writers running: removal, two histories, a slow mount, third-party copy, promotion, restore, the seal key, logs, replacement, upgrade from 0.3.0, bad settings | 13, 29, 61, 91, 111, 157, 158, 161-167 |
| **not checked:** a server's bug, the browser, the net in an outage, modified clients, a relay's limits of trust, limits on accounts, the simulation, and the rest | 14, 102, 112, 129, 145, 151, 152, 168, and all that are not above |

One expectation was wrong, and was corrected and run again: a private S3 object does not make its new folder private.
`finish-upgrade` was only seen to refuse, probably because `twinfs up` itself was still of 0.3.0.

## Leads

- In the run that first showed X3853, a site's stores used 870 MiB for 507 MiB of copies, after five idle minutes. The same session may have held deletion up.
- At a cut-off mount, an open, read and close took up to 8.8 s, where a read is to settle in 4 s. They may have queued behind that user's changes.
- One wait for a lock took 17 s when the lease holder died, with six mounts contending.
