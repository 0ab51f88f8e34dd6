# 174. Attacking the safety net

*2027-01-08.* The aim of [the net](140-the-safety-net.md) is that what a tool destroys on an old or failed answer can be got back for seven days. It was read against that aim, and each suspicion was tried on the rules' own rig.

| question | answer |
|---|---|
| Can a passing fault empty it? | It could: [X1660](bugs/X1660-a-restarting-store-emptied-every-safety-net.md), fixed |
| Is it a loss that a project's shorter trash wins? | Yes, since turning a trash on made files less safe: [X1661](bugs/X1661-a-short-trash-shortened-the-safety-net.md), fixed |
| Can a path lead to another file, with nothing above that file changed? | Yes, by a symbolic link: [X1662](bugs/X1662-a-symbolic-link-changed-during-a-cut.md), since fixed |
| Can what it keeps make saves fail? | For a week, by filling the metadata's disks: [X1665](bugs/X1665-safety-nets-filled-the-metadata-disks.md), fixed. For bytes, until the stores have deleted what was evicted; that is a clear refusal, and was left |
| Does it depend on the clock? | It did: [X1666](bugs/X1666-a-stepped-clock-hid-files-from-the-safety-net.md), mostly fixed |

## Read, and left
- **Overwrites during the outage are sampled.** That can lose contents which lasted under ten minutes, in a file that has used up its burst. Keeping them all takes unbounded room, as a database saves many times a second,
  and any bound on versions would then push out the older ones. Keeping only another writer's would need each inode to name its last writer.
- **A file with no sound copy is not kept,** though a store that was given up may yet return with one. That takes the loss of all its copies first.
- **Names in the past.** I found no way to learn one by `chmod`, a move or a restore, since each changes a directory's `ctime`. Someone who was shut out only by a group, as with mode 0705, and has since left it, can see the names of that time.
- **A second cut during catching up, and writes that are dated behind,** stay within the absence: the first extends it, and the second are at most 10 s early, against a lead of 30 s.

## A wrong guess
I expected a store with a faulty disk to count as full, and so to empty the nets. Its heartbeats record no room at all.
