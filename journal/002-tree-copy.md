# 2. Copying trees: resuming, and what is kept

*2027-01-04.*

## `twinfs cp` keeps no state, yet can be run again (2027-01-04)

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
[A mark that names the source](002-tree-copy.md) replaced it.

## A copy keeps everything or says what it would lose, and skips nothing on a guess (2027-01-05)

**Problem.** `cp` and `sync` exited 0 after doing harm. `cp -r` took any directory with its source's time for its own
earlier copy, and merged two trees. `cp` skipped a different file of the same size and time. `sync` dropped ACLs, which
widens access: the mode's group bits are then no longer a mask, but the group's rights. It also dropped owners, extended
attributes, hard links and holes, while its help offered it for migration. A link swapped in for a file was followed.
The options below were reasoned; no rival was built.

**Resuming.** [The first design](002-tree-copy.md) kept no state, so it had to infer whose work a directory was. The options now:

- Never resume, as GNU cp. A second `cp -r a b` then nests a million files inside the first half.
- A list of finished files in the user's home. It goes stale, and another login node lacks it.
- Mark the top of each tree that the copy makes with a digest of the source's identity, and remove the mark when the tree is whole.

We took the last. On the grid the mark is an attribute, set in the commit that makes the directory. Locally it is an empty file, as NFS
often has no attributes. The identity is the inode's number on the grid, which is never used twice, and locally the path, number and time of birth.
Under a mark, "same size and time" means "we wrote it". Anywhere else it is used only by `sync` and `--skip-unchanged`.
The price: run again after it has *finished*, `cp -r a b` makes `b/a`, as cp does. And of several sources, those that were finished are copied again.

**Owners that cannot be kept.** GNU `cp -a` and `rsync -a` give such a file to the caller and keep its mode, so 0640 for one group becomes
0640 for another. We leave the file out and name the flag. With the flag, rights are taken away until nobody gains one. A test tries every kind of caller against
5,000 random modes and ACLs. Finding out at the commit would waste the upload, so the server is asked first, once for each directory and owner.

**Correcting attributes in place** is what rsync does, and it changes a `cp -al` snapshot too. A file with several names is therefore copied again
when only its mode differs. That costs a transfer, also when all its names are inside the tree.

**Links swapped in.** Checking a path and then using it cannot be made safe. So each side hands out handles: `O_PATH` descriptors, and
the client's `Entry`. Only the paths that the user wrote are ever resolved. The local side needs `/proc` for this.

**Holes.** One commit takes about 32,000 edits. A file with more than 28,000 stretches of data is refused by an archive copy. Otherwise its smallest holes are filled
until it fits. Several saves under a temporary name would keep them all, but would leave litter when killed.

**Shown by** `TestAnArchiveCopyKeepsWhatGNUCpDoes`: a tree with all of these, devices, and a sparse file of 1 TiB goes in, across and out, each time under a default ACL, and must
equal what GNU `cp -a` makes. It is then changed, synced along the same way, and must equal its source.
