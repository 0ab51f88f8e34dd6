# 337. One place says whether the grid can write, and fail over

The primary counted metadata servers, the status counted stores, and nothing counted keepers until a failover needed them. Five bugs lay between those (Q5, Q6, E1, E3, Y32). `replication/canwrite.go` now answers three questions.

**Can it commit?** Not if the drop that commits wait for has itself waited half a lease for the stores. Refusing at once would refuse changes in every ordinary loss of a site.

**Can it hold a save?** Only if the stores in service cover the sites in sync, or one site that could go on alone.

| option | outcome |
|---|---|
| Refuse every change | A store registers by a change, and so do `node add` and `node undrain`. The state could not be left. |
| The primary refuses truncations | A mount that holds a directory asks nobody, and a client takes `EROFS` from a server as a reason to try another. |
| **The primary announces it** | Chosen. For 5 s, which covers a store's restart, opens for writing wait. Then they, writes and saves get `EROFS`. Changes of names are on two machines, and go on. |

Five seconds proved too few for a reboot ([X3471](bugs/X3471-a-stores-restart-fails-saves-and-empties-files.md)). A file that is truncated in the 3 s before a store is missed is still left empty if the store stays away. So is one that a mount of 0.3.0 truncates.

**Could it fail over?** `ShortageOf` runs the recorder's own tally on the stores that are up. The status shows a shortage, and `switchover` and `node remove` refuse.

A keeper that was removed, and answers no ping, is left out of the tally. Each server finds that in its own database, so a grid that 0.3.0 left with no primary recovers when it is upgraded.
That was tried once, on real processes: the grid was two-site 3 s after its first metadata server had the new build.
Leaving out every removed keeper would be simpler. But one whose disk only hangs would then vouch for old voters, which `TestOldDisksAreFoundOutThoughStoresWereAddedOrRemoved` forbids.
What is given up: if most of a site's keepers are removed by force, and are later started again beside voters whose disks are from before that, they do not object.
