# The checks that the kernel skips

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
