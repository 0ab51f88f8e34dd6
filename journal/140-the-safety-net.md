# 140. The safety net

## The problem

Four open losses had one shape. A program acts on an answer that is old, or on a failure, and destroys bytes that it never saw:
[X1102](bugs/X1102-a-copy-and-a-removal-by-two-processes.md), [X114](bugs/X114-move-out-of-a-cut-off-site.md), [X1085](bugs/X1085-rclones-delete-at-another-gateway.md)
and [X1470](bugs/X1470-rclone-move-by-several-connections.md). So does a stale read that is edited and copied back ([X1541](bugs/X1541-a-stale-copy-is-written-back.md)).
The request is byte for byte one that is meant. Twenty-one bugs had come from guards that guess which it is, each in one process's memory.

## Options

| option | why not |
|---|---|
| More guards, by user or by session | Tried in X1102: either `rm -rf` fails for a day, or the loss is back. No guard sees a read through another machine |
| Refuse stale reads by default | Breaks the fifth promise |
| A trash everywhere | Every `rm` would free nothing, and write four more keys. It keeps no overwrite |
| Keep all removals during an outage and the day after, for 30 days, charged | One server's reboot would make every `rm` free nothing, and a WebDAV user could not get under quota |
| **Keep only what a server may have missed, and WebDAV's deletions; uncharged** | Chosen |

The guards stay, as a refusal is better than a deletion that nobody notices, and get no more cases.

## How it works

**No second trash.** Each owner's net is a project with no directory, numbered 2^63 plus the uid, whose account says that it has a trash of seven days. A charge to that
project counts for no user or group. Listing, restoring, versions, former entries, expiry, repair, backup and `fsck` all work on it unchanged. One net for each owner, and not one for
the grid, makes the bound and the order of eviction a scan of one key range.

**What was missed.** The primary records each *absence*: a span in which some metadata server was out of sync. A removal is caught if the file was born by the end of
an absence, and it has changed, or a directory above it has moved, since the start. For an overwrite, the contents must have been saved by the end. The first save after
the absence keeps a version even if it only appends, since the file then no longer shows that it was missed.

The first plan counted only a whole site's absence. But one server that is cut off together with a mount gives flagged answers too, and since only files that changed meanwhile are
kept, a reboot costs little.

An absence starts 30 s before it is noted, because a change is dated before the silent server is dropped. A start that is exact to the last record was considered, and dropped: a mount that writes behind
dates its changes before they are committed, and a new primary does not know when the old one last heard from everyone. It is forgotten a day after its end, but not while a site still lacks contents:
cut off again, that site would fall back on its older state.

**Room.** The first plan was a reserve: evict when under 5% is free. That needs a memory of what has been evicted and not yet deleted, or it evicts the same deficit at every look, and a
large write meets a full site with most of the net still there. The rule now is that the nets may hold no more than is free, once under a fifth is. That needs no memory, and the nets reach zero just as the site fills.
Without the fifth, deleting 60% of a roomy grid would have been enough to lose some of it. The largest nets shrink first, so no user can push out another's smaller one.

## Costs

- In a whole grid, a removal of a last name and a save to a file that has contents each read one more key, which is absent. A save of a new file does nothing more. Nothing more is written.
  In `BenchmarkRemove/plain` that is 17 reads for 16, and 16.1 to 17.1 µs for 15.3 to 16.8, in three runs each on a busy machine. `BenchmarkCreateAndSave` has the same reads, writes and allocations as before.
- During an absence and for a day after, removing or first overwriting an old file reads the directories above it.
- What is kept is repaired like any file, so scratch files that came and went during a site's outage cross the link when it returns, and count as single-site until then.
- A deleted WebDAV file's room comes back after seven days, or when it is needed or discarded.

## What it does not keep

- A file whose removal comes over a day after the absence, or before the primary has met the old disk that hid it ([KJ2](bugs/KJ2-the-net-missed-what-an-old-disk-hid.md)).
- Contents that lasted under ten minutes, in a file that had been overwritten in place 100 times in a burst, if the stale copy is written during the absence itself.
- A file with no sound copy. At first it did, and `TestScenario9ARottenSource...` failed: replacing a rotten file no longer made the grid healthy.
- Anything, until protocol 5 is retired: release 0.2.0 would charge a net's files to their owners.
- Some files around a clock's step, or a restart of the primary: see [the attack on it](174-attacking-the-safety-net.md), and [183](183-rerouted-absences.md).
- A save can still get `ENOSPC` if it fills all that is free before evicted bytes have been deleted, which takes a grace period or two.
