# X660 to X663: more mistakes of the audit's own

**Found by** a tester who ran the audit, and X663 by a second, who judged and changed them all.

- **X660 showed** as PR25 with seeds 5003 and 5007: a `twinfs cp` that "got `EROFS`" was made. The command had said that the outcome was unknown, and gave
  "the grid is read-only from here" as the cause. The audit looked only for "read-only". It now takes an unknown outcome for `EIO`,
  so the change must be whole or absent, and must undo no later one (PR23, PR24). A plain refusal is judged as before.
- **X661 showed** as PR11 with seed 5001: flagged reads at a centre that had lost its path to the lease holder's site. PR11 allows those at the losing side.
  The episode now allows the flag, only at the centre and only when it is that site which is cut off. The sites are still connected, so the answer must have
  all that was confirmed before the read began (PR2), which is more than other flagged answers must. A new doctored record shows that.
- **X662 showed** as PR34 with seed 5005: a store stayed away. It had been wiped and then started while its disk failed every call, and the disk was then mended.
  To the store, that is a failing disk which has been unmounted, and it must write nothing to a bare mount point. The runbook and the status both say to restart it.
  The episode now does so, for a store that it has itself started on an empty and failing disk, and for no other node.
- **X663 showed** with seed 6004, as a `KeyError` after the verdict: a doctored record's episode named no promise, and another door's flagged read fell inside it. It now names one.
- **Not changed:** a `DELETE` that gets [X114](X114-move-out-of-a-cut-off-site.md)'s 412 still fails the audit. Its clients delete through a gateway only files that were
  written once, so there is no other version that a flagged read could have shown. Such a refusal would be needless.
- **Cost:** none. twinfs is unchanged.
