# `twinfs cp` keeps no state, yet can be run again

**Problem.** A copy of a million files will be interrupted. Running the same command again must finish it, and no
partial file may pass for a whole one. The choices below were reasoned; no rival was built.

**Files.** A journal of finished files would go stale and need a home. Instead a file's name, contents and time
arrive in one step: one commit on the grid, or sync and rename on a local disk. So "same size and time" means
whole, and the destination's listing is the journal.

**The top directory.** `cp -r a b` makes `b` the first time and `b/a` the second, so with cp's rule a second run
starts a second copy. Options:

- Always copy *as* the destination, like rclone. Then `cp -r a /tmp` spills `a` over `/tmp`, to the surprise of
  anyone who knows cp.
- Resume if the destination holds only names that the source has. Two result folders with the same file names would
  overwrite each other.
- Mark the copy with an extended attribute. Not every local file system has them, and they stay behind.
- Use what a directory already has. It is made with mode 1700, and gets the source's time and mode when it is
  finished. Either identifies it.

We took the last. Its limit: after a *finished* copy whose source has since changed, `cp` behaves as cp does and
nests. That is the job of `twinfs sync`, which never nests.

**Speed.** A save waits for the link, so 512 are kept in flight (`internal/base/parallel`). Large files weigh up to 32 of
those places, so that 16 share the link rather than 512.

One run each, of 100,000 files of 4 KiB in 100 directories, with `twinfs up` (9 ms) on a busy 32-core machine:

| command | seconds | files a second |
|---|---|---|
| `cp -r` in | 7.8 | 12,800 |
| the same again, with nothing to do | 0.25 | |
| `cp -r` out, at the other site | 8.9 | 11,200 |
| `cp -r` within the grid | 8.1 | 12,300 |
| `rm -r` | 3.1 | 32,000 |

**Later.** A time does not identify a copy: two trees with the same times were merged, and different files were skipped.
[A mark that names the source](copies-keep-or-refuse.md) replaced it.
