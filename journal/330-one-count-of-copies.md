# One count of copies

Saves, `Confirm`, repair, tidying and uploads each decided how many copies were enough. Three losses came of their differences: Z1, Y2 and Y22.

**Chosen.** `wire.Sites.Lacks` is the only count: one machine at each of two sites in sync, or two at one. `catalog/enough.go` says which sites to ask it about before a copy is given up.
A site must be safe by itself while the other is away, or lacks any part of the file or of its versions. The file's head has those tallies already, so this reads no further blob.

**The hard case** is a blob with two copies here and one at a site that is away. When a store here is lost, the record shows one copy at each site, and that is in no queue. These options were reasoned, and only the last was built:

| option | |
|---|---|
| Queue every blob when a site leaves | A change of mode would rewrite the whole catalog, and repair would double the site's contents |
| Leave it | The file would rest on one machine for the rest of the outage |
| Let a blob keep its place in the queue, with no new field | 0.3.0 would leave that entry dangling, so it is a new format all the same |
| A bit, `thinned`, until the blob is settled | Chosen. It is set only once an upgrade is finished |

**A drain in an outage** cannot tell a blob that was confirmed there from one that was not, once it has made the first new copy. So it puts each on two other machines.

**The totals** still count a copy on a store that is down, so that a restart rewrites nothing. Q1 needed true figures. "At least one" would have paged an operator for any two dead stores, so the primary walks those stores' indexes instead.

No speed was measured for any of this.

[The simulation](360-confirmations-judged-from-the-disks.md) now catches all three.
