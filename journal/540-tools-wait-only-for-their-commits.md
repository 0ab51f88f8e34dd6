# 540. Ordinary tools wait only for their commits

*2027-01-10.*

**Problem.** A change must wait for one commit, about 17 ms at a centre. Ordinary tools waited for several, or asked servers about what they had just done.
[541](541-outside-the-kernels-locks.md) has the kernel's locks, [542](542-locks-are-queued.md) and [543](543-spare-shared-locks.md) have file locks, and [544](544-ranges-of-several-writers.md) has ranges.

**Method.** `test/hpc/measure.py TWINFS CASE` runs as an ordinary user on mounts with a centre's credential, 9 ms from both sites, with disks in memory.
Unless an entry says otherwise, a figure is from one run, with the grid and the job on four cores of a busy machine. The counts of requests are the firmer evidence.
Old and new were not run in turn on a quiet machine, and the later runs include other changes of the same day.

| case | before | after | what changed |
|---|--:|--:|---|
| `cp -a`, ms a file: 64 KiB; a byte more | 37; 106 | 37; 43 | attributes travel with any first save |
| ... 1 MiB; 8 MiB | 114; 134 | 52; 81 | `cp -r` takes 45 and 78 |
| `chmod -R`; `setfacl -R`; `cp -al`, ms an entry | 48; 62; 43 | 19; 20; 19 | a watch on the file's directory |
| `setfacl -R` of files that have ACLs | 56 | **29** | each ACL is still read from a server |
| `chmod -R` of files that have just been linked | 39 | **37** | a watch knows only files with one name |
| a script's command, with its log on the mount | 37 | 20 | the lease outlasts a child's close |
| a save while another mount reads each file, median ms: strict; written behind | 32; 42 | 16; 17 | see below |

**Attributes.** [103](103-attributes-wait-for-close.md) deferred them only if the bytes fitted inline, lest a recall of the hold outlast it. Since [144](144-the-waiter-pays.md) a recall waits for a live holder.
So they now wait for up to 8 MiB. They go ahead alone if the stores take over 250 ms, or if the save needs a second round.

**Watches.** Only a change to a directory's names asked for [one](224-watches.md). Now a change to a file names the directory in which the file was found, with its signature, and the primary grants the watch on the same terms.
A wrong hint only gives a watch on another of the caller's directories. The random test of watches now gives random hints.

**A log.** A close ended the range lease, to spare a message. FUSE does not say which close is the last, so each child's exit did that, and the next line paid for a new lease.
A descriptor that has been written since such a close keeps its lease until it is released. The child still waits for the save, as [73](073-only-written-bytes-wait.md) requires.

**A reader elsewhere.** There were two causes, and only the first had been suspected.

- The reader recalls the delegation, which barred holds too for ten seconds. Now it bars only delegations, and a directory that is refused one is held for as long as it is being filled.
- The strict control was slow as well. A reader's guess at the next files listed the directory, and so ended the hold. A guess now takes a flagged listing instead.

## Real tools

These inputs were not used while building the above. Each ran once, as `sh:SCRIPT`, and their commits are counted at 17 ms each.

| | seconds | changes | their commits, in turn | questions |
|---|--:|--:|--:|--:|
| `git clone`, 115 files | 7.2 | 368 | 6.3 | about 100 |
| Zarr 3, 300 chunks, in threads | 3.0 | 692 | 11.8 | 313 |
| `micromamba create`, Tk and SQLite, 3,689 entries | 119 | 6,195 | 105 | 1,350 |
| Snakemake, 41 steps on four cores | 10.2 | 465 | 7.9 | 340 |

Snakemake had the worst gap. A step's open of an earlier result ended the directory's watch, so that the cache could fetch in bulk. But the cache keeps nothing of a directory that is changing.
Now it takes four opens with no change between them. And a directory that has been given a `stat` has its times brought by the next deferred creation. Together those gave **8.1 s**, and 160 questions.

Of conda's questions, 941 read a symbolic link that it had just made. A watch now answers those. It then took 114 s, and asked about 350 questions.
What is left of conda is its commits: a creation and a save for each file, in turn.
