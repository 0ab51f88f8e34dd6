# 401. Where a call may have started

## The problem

The kernel follows `..` by itself, to a parent that another machine's move may have made wrong (Z9). The mount looked for `..` in the caller's path.
That allowed a loss whenever the text could not be read (X3610), was misread (X3613), or did not show the climb (X3573, X3701). The last includes `cp result ..`.

## The rule

A request about a directory is refused if the kernel has that directory above a place where the caller may have started, and the same climb in the grid ends elsewhere.
It replaces three checks: of a path's leading `..`, of the steps so far, and of a link's target.

| caller | may have started at |
|---|---|
| a traced call with a full path | nowhere, unless the path goes through `/proc` or `/dev` |
| any other traced path | its descriptor or working directory; for an `O_PATH` descriptor that it did not open by name, both |
| a call with no known path | its working directory, and the directory of its last request |

A traced call can have climbed only as often as its paths, and the links that it has read, have `..`. A first version had no such bound, and would have refused `mv out /FULL/PATH`, as X3891 did.
The last request is exact where the kernel checks permissions, since it then asks about each directory that it leaves. That needs nothing from `/proc`.
Yama and `io_uring` hide a call, but not a working directory.

## Options, all only reasoned

| option | why not |
|---|---|
| For a hidden caller, suspect every directory that the kernel has | Each full path starts at the root, so each would need a look-up for every directory. One stale working directory would shut everybody out |
| Have a child look the directory up at its new place, so that the kernel moves it | The mount learns of a move only by asking, and the caller may hold the old parent's lock |
| Have the kernel check permissions on every mount | It does not know the grid's groups |
| Search all of an untraced caller's descriptors | A system call for each descriptor, at each step of each path |

## What it costs and leaves

For each directory, an untraced path takes two more system calls in the mount, and one from a descriptor four.
An untraced program whose working directory was moved cannot use its former parents, even by full paths, until it changes to a directory outside the mount (X3704).
X3700 is left. X190 and X1040 do not fall to this rule, as there the kernel ends the call with no request that could be refused.
