# 67. Checkpoints for stale reads during catch-up

*2027-01-05.*

## The problem
Metadata catches up in a moment, and contents take as long as the link needs. A review cut the link, overwrote 40 files of
1 MiB, healed a 20 Mbit/s link for three seconds, and cut it again. The cut-off site had served all 40 before the heal. Now it knew
only their new generations, and gave `EIO` for them, with the old copies still on its disks. After two days away, that window is hours long.

An earlier fix had stopped the primary from streaming to a site that it cannot hear. That was one case of this.

## Options (reasoned, except the last)
1. **Hold the metadata back until the contents are there.** The site could not rejoin, so new saves would stay single-site for hours.
2. **The catalog keeps each file's last generation that the absent site had.** That is replicated, so even a wiped server would have it.
   But most programs put a *new inode* under the name, some remove the old one first, and some replace the directory. Each needs a hook in
   the namespace's rules. A fragmented file's layout is too large to copy in one transaction. And every save at the sole site pays for it.
3. **Each server keeps the old value of every key as it catches up.** It costs a read for each changed key, of which there may be 200 million,
   and fetching the whole state would need a comparison.
4. **Keep the last whole state, and serve only that.** Saves are confirmed at both sites during the hours of catching up. They would vanish at the cut.
5. **Keep a checkpoint for each absence, and choose for each file.** Chosen. It changes no save, key or current read, and does not care whether
   the server catches up from the journal, from changed keys or from a whole state. It is hard links, and took 12 to 18 ms on a small namespace. It was not timed on a large one.

## The rule
*A flagged answer about a file comes from the newest state in which the server's own site has that file's contents* (`namespace.ReadStale`).
An older state is asked by name, then by whole path, then by inode. Those are ordinary requests, so both the latest state and the older one must allow the caller.
Which names exist is always the latest state's word: a file that is known to be removed does not come back.

- **When.** The primary marks its messages to a server that the membership does not list. The server takes no record after such a mark until it has its
  checkpoint. We first thought of "any record taken without a lease", which needs no mark, but that would put a flush into every failover.
- **What.** The checkpoint includes the journal's uncommitted end, [as flagged answers do](009-stale-reads.md).
- **Until when.** Until the site lacks nothing that the other could give it (`catalog.Behind`). The same test holds back deletion at that site.
  The old rule kept a copy while *its own file* lacked one. With checkpoints and that rule, the test below still got `EIO` for the file replaced by
  rename and the one in a replaced directory: their old inodes were gone, so they lacked nothing.

## What it costs, and where it ends
- A catching-up site frees no space, and each checkpoint pins the tables that compaction has since replaced. Saves matter more than stale reads, so a store
  with under a tenth free deletes as before, and a server that is down to its reserve drops its checkpoints.
- There are at most 16. Beyond that the second oldest goes. A file is then shown older than need be, or gives `EIO` if no other checkpoint has it.
- A server that comes back on an empty disk has no checkpoint. Of two servers with the same journal, clients ask the one that has.
- A file that was created during the absence has no older generation. It is listed, and gives `EIO`, which is truer than `ENOENT`.

`TestASiteThatIsCutOffAgainWhileCatchingUpServesWhatItHas` changes files in four ways through two short heals, one of them by changed keys, and restarts the site.

## Later: a checkpoint must not undo what the site took part in
A simulated power loss left a checkpoint that could not be opened. It was one that had been dropped: the removal was not synced, and came back in part.
It could as well come back whole, so the removal is now synced. Asking what harm that would do showed two answers that broke promise 5 with any checkpoint.

- "Has the contents" went by the catalog's copies. A file saved at both sites after the return, whose copy was then in doubt because its store had restarted, was
  shown as it was before the absence. Now only a generation that was *saved without the site* is passed over (`catalog.Missed`). Any other is shown, and read if it can be.
- An inode that is gone from the latest state was looked for in the older ones, since it may have been given in place of its successor. That is true only of files.
  A program still in a removed directory saw its old entries.

## Later: a rename that the site took part in
A file whose contents are still owed is renamed over another, after the return. The name showed the replaced file, which breaks promise 5: that rename was confirmed
with the site in sync. The right answer is an older generation of the renamed file itself, or else `EIO`. The state did not say when a name was given.

- *Make the rename wait for the contents,* as an append does. A `mv` could take hours, and a directory cannot be checked in one transaction.
- *Compare the `ctime` with the time of the return.* An answer would depend on the time of day.
- *A flag in the inode.* Release 0.1.0 refuses flags that it does not know.
- **A key of its own** (`@`), for an owed file or any directory that gets a name while a site in sync is behind. Chosen. An older state's file stands in only if it is
  that inode, or was below it. The key lasts as long as the inode.

## Later: going back undoes only what the site missed
Two more answers broke promise 5. An older generation came with its old mode, after a `chmod` made in sync. And a name that was removed in sync, and made again in a second
absence, was looked up past the checkpoint that lacked it. Both came of treating each checkpoint as a fresh start. The search now goes back one state at a time:

- A way of asking is tried in an older state only if the newer one led to a file that the site lacked, and that the caller could open.
- The file that is found has the newest owner, mode and count of links that any state has for its inode.
- A change of attributes is noted under `@` as a rename is, so no replaced file stands in for one that was changed in sync.

Giving `EIO` after any such change would be simpler, but one `chmod -R` would then hide a whole tree. Showing the newest `mtime` always would be too, but `rsync`
would copy old bytes under the new time, and never put them right. So the note holds an `mtime` that was set in sync, and only that is shown.

## Later: a stand-in that has changed elsewhere
[An audit](117-last-audit.md#later-the-audit-after-the-first-release) made random changes through three absences, and one read in 8,640, a flagged one, gave bytes that its name had never had. While the site was away, `b` was renamed `a` and a new `b` was made.
Back in sync, `a` was rewritten. The look-up of `b` rightly found the old inode in a checkpoint, but a mount opens by inode, and so got `a`'s new contents.
Another inode now stands in only if the site has no later generation of it. Opening by generation would keep the old `b` readable, but a mount has one view of each inode.

Dropping the second oldest of 17 checkpoints can still hide a change that the site took part in (reasoned, not tried). Dropping the oldest would cure that, but give `EIO` for every file still owed from the first, long absence.
It was [fixed later](bugs/K1-checkpoint-gap.md), by noting the gap.
