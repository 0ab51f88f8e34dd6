# 425. Suspecting every moved directory

## The problem

If the kernel checks no permissions and the mount cannot see a caller, a climb by `..` sends the same requests as a full path to the old parent (X3700).
[401](401-where-a-call-may-have-started.md) had rejected the one remaining option by reasoning alone.

## The attempt

[The patch](patches/425-suspect-every-moved-directory.patch) acts at each step of such a caller's path. It asks where each subdirectory that the kernel knows is now.
If one has moved, it asks the kernel to forget that one. If the kernel will not, somebody may be in it, and the step gives `ESTALE`.

These are single runs on a busy machine, with `--allow-unseen --default-permissions=false`.

| | without | with |
|---|---|---|
| a hidden job's `echo >../result` after a move | overwrites another file | refused |
| a read in the old parent by its full path, after an idle directory has moved | works | works |
| the same, while any program has the moved directory open | works | `ESTALE` |
| a `stat` of each of 500 subdirectories, the second time | 0.39 s | 1.77 s |

## Why it is not applied

One idle shell in a moved directory shuts every hidden program out of the whole old parent, which was the mount's top here. They can neither find that shell nor end it.
The work grows with the square of a directory's subdirectories, and before Linux 6.18 the kernel cannot be asked to forget, so any move would do the same.
The patch also leaves the other cases of X3700, in which the caller can be seen.
