# 402. What `syncfs` and a lazy unmount wait for

[376](376-four-attempts-at-what-fuse-withholds.md) left `fuseblk` out for hangs that were only reasoned. They have now been run, under Linux 7.3, with a FUSE server of a few lines that left one kind of request unanswered.
That kernel speaks protocol 7.46, and does not offer `FUSE_HAS_SYNCFS`.

| mount | case | result |
|---|---|---|
| `fuse` | `syncfs` with a dirty page, whose write is not answered | It returned 0. So a page that the mount keeps dirty cannot stand in for `FUSE_SYNCFS` |
| `fuseblk` | `syncfs`, not answered | The caller hung, and SIGKILL did not end it |
| `fuseblk` | The server is killed during its own unmount, before it has answered `DESTROY` | It had not ended 1.5 s later, when the connection was aborted by hand |
| `fuse` | A lazy unmount, with the server stopped | It returned 0 at once |
| `fuseblk` | A lazy unmount, with `DESTROY` not answered | It waited, and returned 0 once the connection was aborted. If the mount was in use, it did not wait |

A bare `sync` was not run. It sends the same request to every such mount on the machine.

## Z3

So `fuseblk` would cure Z3 at the price of programs that cannot be killed, a loop device for each mount, and a type that `findmnt -t fuse.twinfs` misses. It stays out.
`FUSE_HAS_SYNCFS` keeps the type, and is the way once it can be tested.

Today, bytes that extend a file stay unsaved for about 5 s, or a minute on an overloaded grid. Overwrites and stores through mappings have no bound in time, and nor has what is written after an overwrite.
A timer for those was not built. The manual promises that they wait for their writer, so that a crash leaves the old contents, and X3190 was such a timer.

## X3611

No answer makes a lazy unmount fail, on either type. So it cannot vouch for changes that a cut keeps from the grid.

## X3705

[Its attempt](bugs/X3705-a-store-under-a-lapsed-lease.md) is in [a patch](patches/402-whole-pages-after-a-lapse.patch).
