# 70. A whole-file put makes a new file

*2027-01-05.*

**Problem.** `Put` looked its name up when it began, and saved to that inode when it ended. A slow `PUT /a` overwrote `a.bak` after a `MOVE`,
and `sync` rewrote snapshots made with `cp -al`. The options were reasoned, not measured:

- Check at commit that the name still has the inode, and fail if not. That leaves the snapshots, and fails a PUT that did nothing wrong.
- Upload under a temporary name, then rename. It takes two commits, leaves litter, and needs more than a create-only token allows.
- Let `Create`, which already carries a save, replace what has the name at commit. We took this.

**Who may use the new file?** If it were simply the caller's, as after a rename, a PUT over a file of mode 0600 would publish it as 0644, and one by a colleague would lock its owner out.
So an *overwrite* inherits the owner, group, mode, ACL and attributes, less what a write clears. It needs the rights to remove the old file and to write it.
Our first plan stopped there. But the session that numbers an inode can read it for as long as it lasts, so someone allowed only to write would have read all that the owner
wrote later. A caller who is not the owner must therefore be able to read too. `sync` and `cp -a` use the other kind, *unlink*, which inherits nothing.

**Generations** go on from the old file's, even for an empty file, since the second promise is judged by name.

**What it costs.** A file that may be written, in a directory that may not, can no longer be PUT. A replaced file goes to its project's trash, and counts there. Locks and open
descriptors stay with the old file.

**What we missed.** Two fault tests and `twinfs salvage` had relied on the inode staying, and only the long tests showed it. Other tests went on passing
while testing less, as they used `WriteFile` to give a held file its next generation. They now write in place.
