# 223. Write-behind for one tree, and quick commands with no credential

**Problem.** The two cures for slow copying, `--write-behind` and `twinfs cp`, needed an administrator or a credential. A centre's users have neither. The choices below were reasoned, not measured.

## Where the choice is kept

| option | verdict |
|---|---|
| in the mount's memory | a job runs on a hundred mounts |
| an ordinary extended attribute | `cp -a` would carry it into other trees, and anyone who may write the directory could set it. Finding it would read up to 128 KiB a level |
| inherited by new directories, like a default ACL | an existing tree would need a walk, and so would `off` |
| **two bits in the directory's inode,** found by climbing | chosen. They count only for the directory's owner, and `chown` clears them. Not even root may set them for another |

A strict mount reads the choice in the background, once for each directory that it changes and did not make, and again after 5 s. So a strict user waits for nothing,
and the first change or two in a chosen tree are strict. Climbing in every change would have cost the sequencer a read for each level. Showing the bits in look-ups would have missed
a working directory, or a `--subdir`, below the chosen one.

That read is only a hint. The primary climbs again when it delegates. Such a delegation also rests on a callback for its user's choices, so `off` returns only once no mount is answering.
Moving an undelegated ancestor out of the tree recalls nothing, so a delegation that is in use lasts until it is idle. A recall at every move of a directory seemed too dear for that.

Holds and delegations now meet in one mount. No held directory is delegated, so a chosen directory asks for no hold, and ends one that it has.

**Unmounting.** [A strict mount is not asked anything](121-unmounting.md), as it may be frozen. Once some user has chosen write-behind, the mount binds a socket that is named after its device, and
`twinfs unmount` drains it if that name exists. The name dies with the process, so a dead mount was unmounted in silence: see [X2140](bugs/X2140-a-dead-strict-mount-unmounted-in-silence.md).

## Commands through the mount

| option | verdict |
|---|---|
| the command makes ordinary calls on the mount, from many threads | the kernel's lock on a directory allows one `unlink` or `rename` at a time: 50 a second from a centre |
| the mount runs the copy | a process of root's would open local files for a caller |
| the command passes descriptors | the mount would still block on a caller's pipe or hung disk |
| **the command runs the copy, and bytes cross [the socket](078-commands-through-the-mount.md)** | chosen. HTTP/2 keeps 512 files in flight on a few connections. An upload that ends before its last frame saves nothing |

From a centre at 9 ms, on a quiet machine of 32 cores, `twinfs cp -r` copied 15,000 files of 4 KiB in what it printed as 1 s in five runs, and 2 s in one.

For these commands a path without `twinfs:` is never taken for the grid's, as it is for `trash`: `twinfs rm -r /scratch` must not remove the grid's `/scratch`. A copy leaves to the kernel
any path that it cannot name exactly on the grid, such as one in `.twinfs-versions`.
