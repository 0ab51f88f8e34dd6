# 58. A site's two servers share one snapshot

*2027-01-04.*

After a long outage each returning server fetched the changes for itself. The primary read its index twice, and the same
bytes crossed the link twice: 9.8 GB each, for 40 million files.

Three ways were considered. Only the last was built, so the first two are reasoned, not measured.

1. **The second server fetches from the first, afterwards.** An import leaves no index, so that would be the whole
   state, however little had changed. The site would also run on one server for twice as long.
2. **The first keeps the snapshot on disk for the second.** That serves a latecomer too, but needs disk in proportion to
   the outage, and a rule for when to drop it.
3. **The first passes each chunk on as it comes** (`meta/transfer`). It asks for the changes since the older of the two.

The third keeps nothing, and the protocol does not know of it. The second server gets a snapshot that it could have
fetched itself, with the same checksums and the same checks. If anything goes wrong it does fetch for itself, from the
start. Each waits 2 s for the other, unless the membership says that the other is in sync. So servers that boot further apart
than that still fetch separately, as do one with an empty disk and one without. A link that heals brings both at once.

Chunks are now compressed with S2, on a goroutine of their own. Unlike [contents](039-pacing-the-link.md), keys in order
always compress: the 9.8 GB became 5.1 GB on the wire, the journal that followed included. So the link carries about a
quarter of what it did. Backups are not affected.

Two runs took 70 and 62 s until both servers were in sync. The old way was not run at this size, so what was gained in time
is not known. The earlier 70,000 files a second came from an outage so short that fixed costs made up most of it.

The [live journal](038-journal-crosses-twice.md) still crosses twice. There a relay is in the way of every save; here it is not.

## Making the outage

Saving 40 million files takes over an hour, so `twinfs lab load --away` makes them with the real rules, a project on each
processor, and appends them to one site's journal. The database then turns that journal into the index, as usual. It took
18 minutes on 8 cores. The projects' missing copies share one counter, which is why the catalog has `SkipPlaces` and `AddTotals`.

The files are all new, at 245 bytes each. An overwrite was 350 in the short outage. A real outage's index would also hold
deletes for keys that came and went, such as contents that went inline in the journal.
