# 290. A joined file is not its upload

*2027-01-08.*

## The problem

[283](283-auditing-snapshots-relays-and-short-cuts.md) left one flagged read that matched no save. The record kept no bytes, but it shows the rest:

- The `PUT` that gave `EIO` was a multipart one, at the lease holder's site, as that was cut off.
- Flagged reads on the same mount, 2.5 s before the open and 0.3 s after it, gave that `PUT`'s value. So its `Join` was in that site's journal.
- The old primary logged "cutting records that were never committed" during the reader's pause.

The first guess, that the `PUT` overwrote an inode in place, was wrong: a `PUT` always makes a new one. But an upload and its file share an inode, so a cut `Join` turns an open file back into parts and trailers.
[X1324](bugs/X1324-an-open-file-kept-a-save-that-was-cut.md) moves a flagged reader to its inode's present state at the heal. A test of that order of events failed at the first try ([X2300](bugs/X2300-a-reader-went-on-in-an-unfinished-upload.md)).

## The kind

What can a reader of a change that is later cut go on in?

| the change | after the heal | the reader |
|---|---|---|
| a `PUT`, or a creation with its first save | the inode is gone | keeps its bytes ([X1490](bugs/X1490-a-flagged-reader-failed-once-its-file-was-gone.md)) |
| a rename or a link, as in `COPY` | the contents had been saved before | has the same bytes |
| a save in place | the file has changed in place again | follows, as posix.md says. This is X2174, and finding 5 of 283 |
| a `Join` | the inode has other bytes, though nobody changed the file | was wrong |

## Options

None but the last was built.

- **Servers refuse an unfinished upload to a mount.** That misses a second `Join` from other parts.
- **Flagged readers never move.** A log's follower must, and another open on the mount moves the shared vnode anyway.
- **Fail whoever's base is replaced by a lower generation.** The number may have been passed again by then.
- **Ask whether a flagged answer's record was committed.** It is exact, but a restarted server no longer knows which record an answer rests on.
- **Compare the inode's time of birth,** which a `Join` already resets. A resent creation and an undeletion change that too, and their readers would get needless errors.
- **Store the time of the `Join`.** Chosen. Other files pay nothing, on disk or in a reply.

## What it costs

`fstat` of such a descriptor gives `EIO`, and so do its reads once the upload has been joined again and opened on that mount, even from the same parts.
Release 0.2.0 refuses an inode with an unknown flag, so the time is recorded only once protocol 5 is retired. Until then a grid has that release's bug.
