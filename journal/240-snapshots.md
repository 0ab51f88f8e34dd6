# 240. Snapshots

Two sites copy a mistake as faithfully as a result. Earlier versions are sampled, lack directories' modes, and can be discarded by whoever
has stolen their owner's account. So a project now has snapshots. [245](245-snapshots-through-every-way-in.md) has the clients' side.

## The design

A snapshot is a number. Inodes, entries, aliases and directories' activity carry a stamp, as blocks in ZFS carry a birth time. Before such a value is
replaced, it is kept as an image if a snapshot shows it. An inode's image pins a version in the catalog, so repair, compaction and the deletion of copies needed no new rule.
A snapshot is read by running the ordinary rules on a view of the keys. Old data has the stamp zero, so nothing is migrated.

| question | chosen | rejected, and why |
|---|---|---|
| where a stamp comes from | the newest snapshot of the key's own projects | one counter for the grid: every change would read it, and each snapshot would have all changes in flight run again. Only a project's top, and a file with several names, read that |
| how a new key is hidden | its stamp | an image of its absence: three or four more keys for each new file |
| who keeps a file with names in two projects | the directories that name it, which remember the projects that they have left | a list in the inode: it needs a scan of old disks, and adoption would have to rewrite such files |
| numbers | the clock's milliseconds, or one more than the last | a count, which saves 12 bytes a save: a cut-off primary's uncommitted snapshot and its successor's would share a number, and clients cache by it |
| a nested project | has its own snapshots, and inherits the schedule. Entering it in the outer one's fails | one number for both: the outer owner could pin a scratch project's files |
| a deleted file that a snapshot shows | is emptied, and leaves the list of orphans until its last image goes | leaving it listed: the reaper takes only the first million |
| kept bytes | each blob counts when it is retired | counting at the save: compaction retires blobs later, uncounted |
| the order of deletion | a sifting judges the deadlists between two versions | oldest first, as before: dropping 99 of 100 versions freed nothing |
| who walks a restore | the primary, 512 names a step | the client: a project's owner cannot list the members' private directories |
| new names in a diff | a large directory notes its first few; with more, it is listed | noting all: a key more for each new file. Noting none: one new file costs a listing of its directory |

A restore copies nothing, and a blob belongs to one inode. So it brings back the very inode, and cannot restore a file that now has a name outside the restored tree. It says so.

## Measured

Counts for one new file in a project, from `primary/snapshots_test.go`: 256 directories, each with 32 saves after the last snapshot.

| snapshots | keys read | keys written | bytes of journal |
|---|--:|--:|--:|
| none | 32.0 | 8.03 | 293 |
| 100 | 32.0 | 8.09 | 317 |

One of those reads is new: the project's newest snapshot. A save outside any project reads no more than before.
The first change to an old file after a snapshot writes four more keys: an image, its entry in the index, a version and a count.

A diff of 1,000 changes took 64 ms among 100,000 files and 36 ms among a million, on a busy machine, with the database on a disk in memory (`BenchmarkADiffOfAThousandChanges`).
Ten million were not tried. A test holds a diff to the same count of keys in a directory ten times as large.

## The model

`namespace/snapmodel_test.go` runs the real rules and encodings, with three users, holds, delegations, retries, splits, promotions and restores. Each snapshot must show each user
what a full copy does, each diff must equal a comparison of copies, a run ahead must write what a run in turn does, and nothing may outlive the last snapshot.
300 seeds of 700 steps passed, and it catches ten planted faults. It found one mistake: a nested project's top showed its present times. Its contents are all inline;
the catalog's own model covers stored blobs and pages.

## Left

- A named snapshot of a project in which someone writes behind recalls every delegation in the grid, as making a project does. A subject for each project would cure that.
- Nothing can be withdrawn from a snapshot but by deleting it.
- `twinfs backup` takes no snapshot, since that would turn them on unasked. `twinfs salvage` recovers no snapshot from a history that was given up.
- Rewritten parts of a blob that is still in use count as kept only once the whole blob is retired.
