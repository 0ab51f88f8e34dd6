# 164. Lost paths, storeless sites, and room for a copy

*2027-01-08.* Times are from single runs on a busy machine. The options that were not taken were only reasoned.

## A client with no path to one site ([X1640](bugs/X1640-an-upload-had-one-first-hop.md))

- Alternate the first hop after each failure. One dead store would then send a site's own clients across the link twice.
- Go by whether that site's metadata servers answer. They are other machines, and a client may not be talking to them.
- **Taken:** blame the path when two stores that the primary hears are silent, one of them given up, and no store there answers. Failing stores are pinged, so the client also finds out when the path is back.

The first version waited for two uploads to fail in turn, and the first save after the cut took 4.4 s. Now a second store is pinged as soon as the first has been silent for half a second, and it took 2.8 s.
A client that is idle for a minute forgets its peers, and pays that wait again.

## A site whose stores are all dead ([X1642](bugs/X1642-saves-failed-until-a-storeless-site-was-dropped.md))

The lease must leave such a site first, so the finding has to reach the next primary. That primary could trust the table, which has every store down. But the table says so after 3 s,
and load alone must not drop a site. **So the finding has a key of its own,** written after 30 s and removed when a store comes up. Saves waited about 35 s.

## Room ([X1641](bugs/X1641-a-copy-that-could-not-fit.md))

- Delete the partial copies after a failure. They would still have filled the site meanwhile.
- Compare the file's size with the site's free bytes. A blob must fit on one store, and not beside its other copy.
- **Taken:** place every missing blob on paper, the largest first, and book that room against other files' copies. The placing binds only when room is tight, so that a failover does not send every copy to the emptiest store.

The placing is greedy, so it can refuse a file that some cleverer packing would fit. Saves that come after the booking can still take the room, and the copies made by then stay until the other site returns.

Background repair leaves a thirty-second of each store. That has a price: a site that is over 97% full does not catch up, or replace a dead store's copies, until it is given room.
Compaction and destaging are exempt, as one frees room and the other belongs to saves.

When all of a site's disks hang, the site is not dropped. A save then got `EIO` after 71 s. With its stores paused for 22 s in every 24, it was never dropped, and each save succeeded.
