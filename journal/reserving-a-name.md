# An open that has lost a race reserves its name

The kernel turns `open` with `O_CREAT` into a look-up and a create, and the reply to a create must be a regular file. If another
machine makes a symbolic link at the name between the two, the mount can only answer `ESTALE`, which makes the kernel follow the
path again. It does that once. An audit that raced calls on five names saw a program get the second `ESTALE`, in about one run of 15.

The options were reasoned, and only the last was built:

- *Answer `EEXIST` or `ELOOP`.* No local disk would, so the error would only be harder to recognise.
- *Remember the link, and show it to the second look-up.* The link's target can be lost in the same way.
- *Follow the link in the mount.* It cannot follow one that leads out of the mount, and does not know whether the caller
  asked for `RESOLVE_NO_SYMLINKS`, so a race would become a way in.
- *Create the file during the second look-up.* A look-up does not say whether its name is the last of the path.
- **Reserve the name during the second look-up.** Until the create arrives, or for 5 s, another client that would put anything
  but a regular file there waits. The reservation is committed, so it survives a failover. It is kept with the directory's count of
  entries, which every change of a name reads anyway, so other calls pay nothing and there is nothing to clear away.

The first test, in which links came and went as fast as they could, caught the bug in two short runs of three, and then in none of five longer ones. The one that was
kept makes a chain of two links at the right moments. Without the fix it failed in five runs of five, by the fourth round.

A create that the mount [answers early](creating-early.md) can still lose to a link. Its `write` or `close` then fails, as it may.
