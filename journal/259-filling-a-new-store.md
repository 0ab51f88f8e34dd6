# 259. Filling a new store

*2027-01-08.*

**Problem.** Nothing moved old contents. A store that was added to a nearly full site took nearly all new saves, and so set their pace, and it served no old file.

**Chosen.** Every `store_gone_after` the primary plans transfers within each site, from the stores above the site's share in use to those ten points or more below it.
The emptier store copies a batch, and one transaction puts each new copy in place of the old. The old copy joins the deletion queue. So it stays for readers that know of it,
goes only once the new one has been read through, and is taken back if the new store dies first. No blob ever has fewer copies, and no format or message is new.

| what live saves need | how they keep it |
|---|---|
| the link | an order names only the copy at its own site |
| room | a store is filled to three quarters at most, and not at all while its site deletes nothing |
| disks and the sequencer | one batch of 256 blobs or 64 MiB is under way in the whole grid, with an equal rest after it |
| repair's attention | a transfer ends when a copy is missing or a site is away |

**Rejected,** by reasoning.
- *Marking copies as leaving,* as draining does. The mark follows a store's state, so it would need a new format, and the status would show a backlog where nothing is wrong.
- *Steering by each heartbeat.* Room comes back a minute or more after a move, so the source would be emptied too far.
- *Waiting for a grid with no news at all,* which was the first version. A store that turns full or ceases to be is news, so it would never have run at a full site.

**Not measured:** the rate on real disks. At half of one stream, 100 TB would take about a week. Several new stores are filled one after another.
