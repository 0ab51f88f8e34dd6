# X4510. A failed look-up unmounts what is below

- **Found by:** trying other file systems' bug reports on Linux 6.1, under emulation. 7.3 does not have it.
- **Class:** loss, of another file system's files.
- **Showed:** ada's container had a `tmpfs` in her private directory. bob's `stat` of a path there was refused. Her mount and its files were gone, and her `getcwd` failed. His `df` did the same to a mount in the machine's own namespace.
- **Cause:** every name is looked up at every use, and the kernel takes any error but `ENOMEM` and `EINTR` to mean that it has gone. An enterprise 4.18 spares only `ENOMEM`.
- **Fix:** before 7.3, a look-up that fails is checked against the mount tables of all processes. If a mount is at or below the name, the error is `ENOMEM`. That covers outages and interruptions too.
- **Not chosen:** answering the look-up and refusing the next step. That shows the name's attributes, and no step comes to the mount once the path is inside the `tmpfs`. `--default-permissions` refuses before the look-up, but needs a centre's groups to be the grid's, and does nothing for an outage.
- **Cost:** before 7.3, each such failure reads two links of every process.
- **For users:** there, such a path gives "Cannot allocate memory" in place of its own error, in another user's `df` too.
- **What is left:** `getcwd` still fails in a directory with no mount below it. `ESTALE` is passed on, since the mount uses it to have a path followed again. Mounts inside a snapshot or `.twinfs-versions`, and in namespaces with no visible process, are not found.
- **Test:** `TestX4510...` in `test/posix`. On a new kernel it shows only the errors. On 6.1, under emulation, the story above lost the `tmpfs` before the fix, and kept it after.
