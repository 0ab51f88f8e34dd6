# 22. Permissions in the mount: what the servers check, and what the kernel skips

*2027-01-04.*

## Servers check permissions; the kernel does not (2027-01-04)

**Problem.** With `default_permissions` and time-outs of zero, the kernel would fetch
each directory's attributes after looking it up: two requests for each step of each
path. Servers must check everything anyway. So it is off (reasoned, not measured),
which leaves three gaps.

**Supplementary groups** are not in FUSE requests, only in `/proc`. Reading them
every time is slow, and caching them by process misses `setgroups`. The mount leaves
them out when an inode seems to treat all groups alike, and says so. The server
refuses anything that they could have decided, in either direction, and the mount
asks again with them. A wrong guess costs a request, never a wrong answer.

**FIFOs and sockets** are opened by the kernel with no check and no request. The
look-up is the only chance, so for those inodes the mount reads the caller's system
call from `/proc` and asks a server. That is right for ordinary programs, but
[is not a defence](../docs/posix.md#what-fuse-withholds).

**`ls -l`** looks every entry up several times, with each step of its path. Answering
from `READDIRPLUS` needs a time-out above zero, which would also serve other
processes and opens. Answering from our own copy and returning `ESTALE` to a later
open fails too: `mkdir` and `O_EXCL` give `EEXIST` on a look-up's word alone. The
system call in `/proc` settles it: only a `stat` or `getxattr` is answered from a
page fetched ahead. `ls -l` of 20,000 files made 2,500 and 3,121 requests in two runs
on an overloaded machine, where each pause of 5 ms starts the scan afresh. The
kernel's own requests come to six look-ups a file.

**Later.** Pages fetched ahead gave some programs old sizes, so only `ls`, `du`, `tree` and `find` now get them
([entry 41](041-what-a-mount-may-reuse.md)). Most steps to directories now cost no request
([entry 32](032-path-leases.md)).

## The checks that the kernel skips (2027-01-05)

**Problem.** The servers decide permissions, so the mount has no `default_permissions`. The kernel then allows whatever it sends no
request for. `inotify` showed a stranger the names in a 0700 directory. And the kernel clears the sticky bit in its own copy of each
directory, so `fs.protected_symlinks`, `protected_regular` and `protected_fifos` never applied: a link planted in a shared directory
sent another user's output wherever the planter liked.

**Options.** Times are for a path of four names, by an ordinary user at a site, in two runs on a busy machine, before mounts cached names.

| | `stat`, µs | `open`, µs | at a centre |
|---|---|---|---|
| no checks | 448, 504 | 575, 519 | |
| `default_permissions`, with `FUSE_POSIX_ACL` | 2,490, 2,491 | 2,601, 2,975 | refused to read a file of the user's group, and refused `chgrp` to it |
| guards in the mount | 443, 541 | 522, 596 | refused nothing |

With time-outs of zero the kernel fetches each directory's attributes again before it searches it. Worse, it judges by the machine's
groups, and a centre's users have the grid's.

*An ACL made up for the caller* cannot mend that (reasoned, from the kernel's source). The kernel keeps one ACL for an inode, so callers
would race; it ignores the ACL when the mode's group bits are clear; and `chgrp` asks the process's groups, whatever the ACL says.

*A separate kernel inode for strangers,* whose watches would hear nothing, was also only reasoned. Each stranger's visit would unhook the owner's name
for the directory, and break `getcwd` inside it.

**Choice.** Guards, in `mount/guard.go`, with `--default-permissions` for a machine whose groups are the grid's.

- *Watching.* Our first thought was to refuse a look-up made under `inotify_add_watch`. That stops nobody: `O_PATH` needs no permission,
  and `/proc/self/fd/N` then leads to the directory with no request. So the rule is the other way round. A user who may neither list
  nor search a directory finds it only in calls that are known to let go of it, such as `stat` and `rename`. The price is that they
  get `EACCES` from `O_PATH`, and from `stat` in a 32-bit program or through `io_uring`.
- *Planted links.* The kernel no longer caches targets, so it asks at each use, and only `readlink` is answered. The mount cannot tell
  whether a link ends the path, so it also refuses one in the middle, which Linux allows.
- *Planted files.* FUSE drops `O_CREAT` from the open of a file that exists, so the look-up reads it from `/proc`. Where the flags cannot
  be seen (`openat2`, `io_uring`), any open for writing is refused. A file that is planted after the look-up makes the create start again, and so meets the same guard.

**Not closed.** Whoever may *search* a directory, as with mode 0711, can enter it and watch `.`, and the mount hears of none of that. Nor does it
hear of a watch on its own root. A planted FIFO is refused only to calls whose flags can be seen. `--default-permissions` closes all three.
