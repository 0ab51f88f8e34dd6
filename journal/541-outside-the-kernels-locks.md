# 541. No round trip under the kernel's locks

*2027-01-10.*

**Problem.** Linux holds a directory's lock during the look-up of a name that is to be given or taken, and during a whole rename or unlink. A rename between directories holds one lock for the mount too.
So a mount published 20 to 50 files a second, however many programs it had.

**Early look-ups.** The mount can read a call's paths. At the last directory of those, when no lock is held, it asks for the last names, and the look-ups under the lock use those answers.
Answering "absent" unasked for `O_EXCL` was rejected again: a symbolic link on another file system can make a middle step look like the last.
An answer is used once. It is dropped if this mount has since changed the name, or has seen a newer inode.

**The second walk.** A rename or an unlink is answered with `ESTALE`, and waits for its commit when the kernel follows the paths again.

| when is the change sent? | verdict |
|---|---|
| with the first request, as in the prototype | The whole second walk then follows the change. It can fail or go elsewhere, by a moved directory, a swapped link or another thread's `chdir`, and a killed program dies with its change in flight. Every step would have to be replayed. Not built |
| during the first walk, from `/proc` alone | It needs no `ESTALE`, but the kernel has not yet allowed the call. Not built |
| **at the second walk's last directory** | Chosen. A walk that goes wrong has changed nothing. Only the last names are replayed, and the program is in a request throughout |

After the change the kernel could still refuse in two ways. If it checks permissions, it could find a new mode, so such mounts are left as they were.
And it refuses a directory that it has removed, so an `rmdir` there gives way, with an `ESTALE` of its own. If a second such change is then in its way it gives `ENOTEMPTY`, as one of the two calls has not returned.
A call that gives the same name gives way likewise, for the sake of `inotify`'s order. That is not certain: on its second try it goes ahead.

Both mechanisms are used only if another thread has come to the same lock within 100 ms, so a lone program pays nothing. The second is only for regular files and symbolic links with one name.

A postponed change counts as another machine's for [X521](bugs/X521-two-renames-both-win.md). Counting it as the mount's own would have let two renames of one file both win.

**Measured** as in [540](540-tools-wait-only-for-their-commits.md), in files a second.

| | before | after | goal |
|---|--:|--:|--:|
| 32 processes publish by `O_EXCL` and rename, in a shared directory | 20 | 290; 408 | 280 |
| ... from `tmp/` | 47 | 393; 560 | 470 |
| ... within their own directories | 344 | 432; 612 | |
| ... in a shared directory, by bare names | 16 | 19; 21 | no slower |
| 16 ranks delete in one directory, on one mount | 36 | 492; 585 | 500 |
| ... on two | 68 | 503; 601 | 500 |

The first figure of each pair shared its cores with another benchmark.

Seven mounts of 32 ranks fill one directory at 2,020 files a second, or 1,007 with a rename, on four cores. With 16 ranks each they had made 341 and 100.
The goals of 10,000 and 4,000 are for 24 machines, and **were not measured**. `MACHINES=24 test/hpc/measure.py TWINFS crowd` needs more cores than these.

**How it is checked.** Three tests race crowds against another mount, an `rmdir` and moving parents, until a hundred changes have been made in second walks.
The simulated kernel now shows most threads' paths, and crowds there claim files by renaming. `second-walk-finds-no-file` plants a flaw, which four seeds of four found.

**What is left.** Bare names, as `rm -r` and Go's `RemoveAll` use, gain nothing. `mkdir` and `link` still commit under the lock. [Watches of names](274-shared-directories.md) stay, for bare names.

**Later.** The second walk was [undone](650-three-promises-restored.md), for the sake of `inotify`'s order.
