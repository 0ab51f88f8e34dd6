# 121. Unmounting as a barrier

*2027-01-05.*

**Problem.** On a mount that [writes behind](105-write-behind.md), unmounting is to make all earlier changes safe. But `umount` returned at once, and only
the mount's process waited. A job's last script could unmount, see success, and have that process killed.

**What the kernel allows,** measured on Linux 7.3 with util-linux 2.38 and FUSE 3.14, from the mount's log of requests:

| way | requests that reach the mount |
|---|---|
| `umount` with a relative path, or with `-l`, `-f` or `-c` (as systemd runs it); `fusermount3 -u` | none |
| `umount` with an absolute path | `GETATTR` and `STATFS`, which are that program's own doing |
| `syncfs` | none |

So `umount(2)` cannot be held. The options:

- *Hold `STATFS`.* It covers one spelling of one command, and cannot fail it. `rm -r` and `find` call it too, and would wait. Not built.
- *Mount as `fuseblk`,* for which the kernel awaits `DESTROY`. That needs root and a block device, and cannot report failure either. Not built.
- **A helper, `umount.fuse.twinfs`,** which `umount` runs in its place. It is `twinfs unmount` by another name.

The helper asks the mount, through [its socket](078-commands-through-the-mount.md), to make everything safe. The mount then stays strict until the helper hangs up,
so that no change comes between the barrier and the unmount. A mount that has had SIGTERM is strict from then on, for the same reason: programs that were in it could
have changes answered after its last wait, and it would still have exited with success.

| the changes are | the helper |
|---|---|
| safe within 10 s | unmounts |
| waiting for a primary, or the mount is frozen | fails, and leaves it mounted, since they can still be made. `-f` and `-l` unmount, and fail |
| lost, and no `fsync` has said so; or the mount has died | unmounts, and fails |

A strict mount must not get slower or harder to unmount, least of all when it is dead or frozen and cannot be asked what kind it is. So it is mounted `dirsync`, which
means just that, changes nothing in FUSE, and shows in the kernel's table.

**What went wrong first.** `umount /absolute/path` ran no helper. To avoid reading the table of mounts, it asks `statfs` for the type, and so looks only for `umount.fuse`. It does not take that
short cut for a directory that is in `/run/mount/utab`, so the mount now has `mount --fake` enter it there. Installing `umount.fuse` would need no entry, but would put us in the
way of every other FUSE file system on the machine.

The first test passed without the helper too: changes are sent at once, so they had left the machine before the kill. Now the primary that they were sent to dies with them.

**Found later.** `mount` gives its helper no `PATH`. So a mount that it had started could not run `mount --fake`, and unless its options included `_netdev` or the like,
`umount` did not wait. The program now supplies the usual `PATH` if it has none. Sixty entries made at once all arrived, since `mount` locks the file, and a read-only `/run` costs only a warning.

**Not tried:** systemd itself, only the command that it runs; and a mount made by an ordinary user.
