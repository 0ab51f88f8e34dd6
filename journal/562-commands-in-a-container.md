# 562. Commands in a container

*2027-01-10.*

**Problem.** The mount's socket is abstract ([078](078-commands-through-the-mount.md)), and so belongs to one network. In a container with its own, every command failed. The options were reasoned, and only the last was built.

| option | |
|---|---|
| A socket under `/run`. | Each container would need a second bind. |
| A socket in the mount's own tree. | A bound socket holds its mount, which could then never be unmounted. |
| A tunnel through a file on the mount. | It needs no privilege. But it cannot be opened through a read-only bind, and a caller's groups would come from `/proc`, and not from the socket. |
| The mount takes one end of a socket pair, with `pidfd_getfd`. | The caller can swap the descriptor for a file of a FUSE file system of her own. Closing that would hang a thread of the mount for good. |
| The mount enters the container's network, with `setns`. | Only root's mount could. |
| **The mount connects to a socket that the command holds with `O_PATH`.** | Such a descriptor opens nothing and flushes nothing. The kernel names the listener, so the checks of who is calling are the same code. |

The mount connects only to a socket that the asker owns and that has no name, so it cannot be sent to knock at another service's. A mount that cannot see the container's processes cannot call, and the error says so.

## Rootless containers
A command that was root inside took its own files for root's, so `cp -a` asked the grid for owner 0. Commands now translate by the caller's `uid_map`. The mount reads that, since a process that reads its own is told only of the next namespace out.

Seventeen short scripts were run under Apptainer with `--userns`, on a mount and on tmpfs: as the user, with `--fakeroot`, and with `--containall --net`. They cover owners, modes, ACLs, attributes, `tar`, `cp -a`, locks, `git` and SQLite. Two things differed.

- `mknod NAME c 0 0` was refused. Linux lets anyone make that whiteout, and now so do the servers.
- With `--fakeroot`, a local disk ignores the modes of the user's own files, and the mount does not. **That is not mended.** FUSE does not pass on capabilities, so only `/proc` could say that a caller has them, and `/proc` may never grant a right.
  The servers would also have to take a mount's word for it. The manual says what follows.

Not tried: ranges of subordinate numbers, Podman, and Kubernetes.
