# 103. A new file's attributes wait for its close

*2027-01-05.*

**Problem.** Copying tools set a file's times, owner and mode while they still have it open. Since [only written bytes waited](073-only-written-bytes-wait.md),
each of those calls was a commit, and the first had to save the bytes before it. `strace -T`, on a grid with a round trip of 50 ms, shows every wait:

| round trips for each file, at a site | before | now | what is left |
|---|--:|--:|---|
| `cp -a` | 4 | 2 | the create with `O_EXCL`, `close` |
| `tar x` | 5 | 2 | the same |
| `rsync -a` | 6 | 5 | those two, then `utimes`, `chmod` and `rename` of the closed file |
| `unzip` | 4 | 2 | `close`, then `utimes` of the closed file |
| `git clone` | 2 | 2 | as `cp`; and about 150 in all for `.git`, most of them for lock files |
| create with `O_EXCL`, close, rename | 3 | 3 | all three |

Success means safe, so every call in the last column must commit. The one exception that applies is for the attributes of a file
that the caller still has open, under a lease that anyone else's look would recall. Neither lease that existed was such:
a range lease is recalled only by changes, and a [hold](083-directory-leases.md) was not ended by a look-up that hit.

**Options** (only the last was built).

- *Send the change with the bytes, and wait.* It needs no lease, but spares only one trip of `tar`'s three.
- *Let every look recall the range lease.* It would work in shared directories too. But `ls -l` would wait for each writer's buffers to cross
  the link, and would publish half-written files that nobody had asked to have saved.
- **Let a hold cover the files made under it, until their first saves.** Servers can tell such a file from what they already store: it has no
  generation, and its directory's holder has a range lease on it. They refuse it to others as they refuse a miss, and the hold's recall does the rest.
  Finished files are still read without ending the hold.

| question | chosen, and why |
|---|---|
| Who has the file open? | FUSE does not say which descriptor `fchmod` came through. So it is the process that made the file, until any copy of its descriptor is closed. |
| Which changes? | Those that no server could refuse to an owner: a mode without set-ID bits, given times, a `chown` that changes nothing, and the ACL that is only a mode, which is how `cp` sets one. A real `chown` moves quota, and commits. |
| What about the mount's own users? | Any request that could notice the file commits the change first. `fstat` is answered by the mount, which spares a centre one more trip. |
| What if a recall had to wait for the stores? | It could outlast the hold. So the bytes must fit inline, and a larger write saves first. If the save is turned away to the stores after all, the attributes go ahead alone. |
| What if the holder is frozen, and another client changes the file? | The save names the ctime that the file was made with, so it fails, and `close` with it. An earlier `chmod` never undoes a later one. |
| For how long? | 100 ms, as for a creation. |

**Two things that tracing showed.** A hold is confirmed one trip after the create that asked for it, so a directory's first file waits for that
where it would have paid for three commits. And `unzip` got no hold at all, since it sets a directory's mode just before it fills it, and what has just changed
gets no callback. The primary now overlooks the holder's own change.

**Measured.** [The benchmarks](170-benchmarks-up-to-0.2.0.md#the-programs-that-people-save-with) have the times at 9 ms, where a commit's own 3 ms makes every tool miss its goal.
At 50 ms that matters less. These are whole times over the round trip, with 40 files in each directory, from one run on a busy machine:

| round trips a file | goal | primary's site | other site |
|---|--:|--:|--:|
| `cp -a` | 2.5 | 2.37 | 2.41 |
| `tar x` | 2.5 | 2.29 | 2.33 |
| `git clone`, 600 files | 2.5 | 2.44 | 2.46 |
| `rsync -a` | 5.5 | **5.73** | **5.66** |
| create with `O_EXCL`, close, rename (median) | 3.5 | 3.22 | 3.23 |

**What is left.**

- A directory costs `tar` four commits and `cp -a` five, so a tree with 20 files in each takes 2.5 to 2.7 trips a file. None of those calls is on an open file.
- A file over 64 KiB, one given to another owner, or one in a directory that others are using, costs what it did before.
- At a centre a commit is two trips: to the primary, and from there to the other site. A `mkdir` is three (31 ms, at 9 ms), since the kernel first looks the name up,
  and only a hold can say that a name is free in a directory that is changing. Likewise each look at a file that has just been saved is a trip, and `rsync` makes seven.

**A sixteenth change.** The test that counts each tool's changes once saw 16 for three files of `tar`'s, on an overloaded machine. Delaying one
`fchmod` by 1.1 s brings that about: a `close` that comes a second after the save [asks whether that is still safe](079-a-close-after-an-earlier-save.md), with a save of nothing.
A save that is redirected to the stores would count twice as well, and the log could not say which it had been. Neither changes anything, so the servers
now count the first as `confirm`, and the test counts neither.

**A lock that outlived its process.** While this was tested, the differential test once found the lock of a killed process that had mapped its file. The first guess, that
`ps` had held its memory, would not reproduce. The case's last ten calls did, a third of the time, and on older builds too. Since Linux 6.17 a process that has lately started threads
keeps its memory for about 70 ms after it ends, while the kernel replaces its table of futexes. A local disk keeps the lock just as long, so the test's processes now do without that table.

## Later: `venv` and zarr

These two were missing from the first table. They were traced in the same way, once, at the primary's site with a round trip of 30 ms.

| | calls that waited for the link |
|---|---|
| `python -m venv`: 1,474 files in 182 directories | Each of 714 compiled files takes three: the create with `O_EXCL`, `close` and `rename`. Each other file takes one, its `close`, and each directory its `mkdir`. Only 93 plain creates waited, and some 30 other calls. |
| zarr: 100 chunks | Two for each: `close`, and the `rename` of the closed file. |

Success means safe, which needs all of those but the plain creates, which are 3% of `venv`'s waits. Why those had no hold was not examined.
