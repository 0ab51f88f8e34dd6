# 224. Watches: a mount's own changes keep its answers

**Problem.** A mount released its callbacks on a directory before each change there, and what has just changed gets no callback. So a tool asked a server about what it had just done itself.
A trace of every request from a centre showed that this was nearly half of `rsync`'s time.

| option | verdict |
|---|---|
| a delegation whose changes wait for their commits | the shadow would answer everything. But others' reads of finished files would recall it. Not built |
| keep the cache's callbacks, and mend its answers | every kind of answer, and every read in flight, would need rules for the client's own changes. Not built |
| widen the hold | others may change a held directory's finished files, and each hold costs a commit to end. Not built |
| **a callback of its own, which only others' changes recall** | chosen. The cache's rules are untouched, and nothing is stored |

**The rule.** The primary grants a *watch* as it admits a change, on the directory that is changed or made, if that is the caller's own and no other client has lately changed it.
Any change to the directory recalls the watch, except those of its holder's that are *tracked*: they alter only what they name. The reply to such a change says how it has left those names and inodes.
A watch answers look-ups, `stat`, and the open that follows a change of attributes. A new directory is known to be empty, and an older one is listed after the first miss.
[flights.go](../internal/client/leases/flights.go) and [the cache's watch.go](../internal/client/cache/watch.go) have the races.

**Measured** by itself: requests from a centre for 150 files in 19 directories, in one run each.

| | commits, the same before and after | reads before | reads after |
|---|--:|--:|--:|
| `cp -a` | 395 | 147 | 5 |
| `tar x` | 376 | 113 | 5 |
| `rsync -a` | 826 | 1,611 | 24 |
| `rm -rf` | 169 | 205 | 80 |

Since then a watched directory's own look-up is fetched for the cache in the background, which adds about one read a directory that nobody waits for.

These are round trips a file on a quiet machine of 32 cores, at 9 ms. The commits before and after this change ran in turn, three times each.

| | before | after | goal |
|---|--:|--:|--:|
| `cp -a` | 5.93 (5.83–6.07) | 4.93 (4.87–5.02) | 4.3 |
| `tar x` | 5.44 (5.38–5.77) | 4.69 (4.68–4.75) | 4.3 |
| `rsync -a` | 21.4 (21.0–21.6) | 9.97 (9.97–10.01) | 10 |
| `rm -rf` | 3.39 (3.35–3.44) | 2.25 (2.21–2.25) | 2.1 |

Written behind, the traces show one commit a file for `cp` and `tar`, two for `rsync` and none for `rm`, and almost no reads. Nothing was left to remove there.

**The floor.** As root, `cp -a` makes five commits for each directory, `tar` four and `rsync` four. At 1.8 trips a commit this tree therefore takes 4.7, 4.5 and 9.9 trips a file, and `rm -rf` 2.0.
So the goal of 4.3 for the first two needs commits of 1.6 to 1.7 trips. Of a directory's commits only `cp`'s removal of an absent default ACL could be left out, since the others set the `ctime`.

**What it costs.** A lone small save from a centre took 1.91 trips before and 1.93 after, within the spread of three runs. Saving flat out was not measured.
The first change by another client in a watched directory waits for a recall: one trip to the holder, or up to a second if that has just died. A mount keeps 65,536 names at most.
A watch that went on answering look-ups would keep the cache from fetching layouts in bulk, so a reader's open ends it.

**How it is checked.** A random test compares each answer with a server's after every step, while requests, replies and recalls pass one another. It passed 2,000 seeds.
It found each of four planted flaws within 32 seeds: believing overlapping replies, answering during a change, sparing a moved directory's watch, and reviving a recalled one. It has no saves or failovers; the whole-grid simulation has.

**What is left.**

- A directory's first file still waits one trip for its hold to be confirmed. The hold could be granted with its change, as a watch is.
- `rm -rf` still opens and lists each directory at a server.
- A line that a shell appends takes three commits: a close with nothing written, the range lease, and the save. An SQLite commit takes nine for its locks alone.

## Shared directories: not built

The kernel keeps a directory locked during a create's look-up, so a centre still makes about 100 files a second where another mount is at work. These were only reasoned.

| option | verdict |
|---|---|
| say "absent" unasked, and let the exclusive create decide | right only for the last step of an open that creates, which only `/proc` could tell. It also uses up the kernel's one retry |
| show a symbolic link to itself, and wait in `READLINK`, outside the lock | `O_EXCL` and `O_NOFOLLOW` would fail |
| callbacks on gaps between names | others' creates soon fall in every gap |
| a watch that several share, whose recall carries the new name | sound. Each create would wait one more trip for the other watchers, so there must be few, and only where creates queue for the lock |
