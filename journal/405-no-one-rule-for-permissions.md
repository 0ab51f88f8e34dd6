# 405. No one rule for permissions

## The problem

[The kernel's checks](353-the-kernel-checks-permissions.md) close FIFOs and `inotify` on an administrator's shared mount. They brought X3574, X3575 and half of X3395, and [cost a lot](398-what-the-later-fixes-cost.md).
A centre's mount lacks them, and so had X3392 and X3622. We looked for one rule with none of these faults, and found none.

## What the kernel decides alone

Each of these calls returned while the mount's process was stopped, on Linux 7.3. So no handler can change it.

| checks | call | answer |
|---|---|---|
| off | a watch on `..`, from below a directory of mode 711 | allowed (X3622) |
| on | the owner's `fchown` to a group that the process lacks | `EPERM` |
| on | `fchmod` and `O_NOATIME`, after another machine's `chown` to the caller | `EPERM` (X3395) |
| on | `splice` at the old end, after another machine's append | 0 (X526) |

## Options

| option | outcome |
|---|---|
| Checks nowhere | It would end the regressions and the cost. But X3622 would be back on every shared mount, by the first row. |
| Checks everywhere, with an ACL made up for each caller | Reasoned. The grid's groups could be given so. But by the second row a centre's users could not `chgrp` to them, so `sed -i` would leave a file with another group. |
| Checks without `FUSE_POSIX_ACL` | Reasoned. It spares a request, and refuses whatever only an ACL allows. |
| Checks where they are, and each fault mended alone | Chosen. |

- **FIFOs.** Without the checks, either end gives the other, so an open needs both rights (X3730).
- **The flag** is also answered under `system.twinfs.`. The kernel refuses `user.` by the same check as a read, so the old names stay refused.
- **ACLs.** The kernel is made to forget each ACL of an open file or directory. That message also voids replies, which may carry a new mode, so a child's stat settles the mode first.
  We guessed that a void could do little harm when no inode was found for that child. It refused 6 opens in 39 (X3910). Now nothing is voided while the mode is in doubt.
  A truncating open must not wait for that child, whose stat waits for the open (X3741).
  A file that is not open has no descriptor for the child, so `O_PATH` is left (X3731).

## Where the cost is

A trace shows three requests for each name in a path, where there was one: the directory's attributes, its ACL, and the look-up. The owner is spared the ACL.
The kernel forgets the ACL whenever it asks for the attributes, and asks for those because their time-out is zero. Only a time-out would end that, and we added none.
