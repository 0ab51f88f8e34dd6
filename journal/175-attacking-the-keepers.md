# 175. Attacking the keepers

*2027-01-08.* [The stores' memory of the membership](135-the-stores-remember.md) was read against its proof, and then tried in the simulation. I found no way to two writing sites, or to an unflagged old answer, beyond those that it lists.

Two faults cost availability: [X1663](bugs/X1663-a-power-cut-waited-for-a-store-that-was-given-up.md) and [X1664](bugs/X1664-a-store-that-could-not-write-vouched-for-its-site.md). Both are fixed.

| tried, in the simulation | outcome |
|---|---|
| A site or the primary dies, with stores, at 45 moments in the 0.9 s after protocol 5 is retired | goes on in time |
| A returning site dies again, with its stores, at 75 moments of its rejoin. Then the other's voters restart one by one, and all at once | goes on in time |
| A sole site loses two of three stores for good, new ones are added, and the other site returns | stays single-site until a store is started under a lost one's name, on an empty disk. The status says so |
| Most of one site's stores are dead, and the power fails | read-only, as decided. The status names them |
| Every store takes 0.5, 2 or 5 s for a write, and the other site dies | the first commit comes after 2.1, 5.2 and 20 s |
| Likewise, and the primary dies | 2.7, 5.1 and 15 s |

So a failover now waits for two writes or so at the stores. The last two rows are one seed each.

## Not taken
Letting `node remove` excuse a lost keeper would end the third row. But old voters still ask that store, and if it came back it would vouch for them.
