# X860. A change that is refused at the site that took over can be seen at the other

**Shows.** What is left of [X535](X535-a-refused-change-was-seen.md). A change reaches the lease holder's site just before that is cut off, and its record does not leave. The writer fails over within 4 s, and the retry is refused,
as another has taken the name. Flagged reads at the cut-off site show the first attempt until the cut heals. Likewise for readers that can reach only an old primary.

The 4 s are the writer's own time without a primary, which can begin over a second after the cut. The audit has met it with cuts of about 5 s.

**Cause.** The writer cannot tell a site that is cut off from one that is dead, nor an attempt that was journalled from one that was refused or never arrived.

**Tried.** Reporting an unknown outcome for every refused retry whose epoch has changed, if a site has been dropped. The test then passed. But true refusals became `EIO` whenever a site died, for which a pause and no error is promised:
4 of 20 seeds of the simulation failed, with `-seed 100 -faults site-dies,site-hangs,holder-cut-off`. That is far more common than the bug, so it was undone. No rule in the writer can keep both promises.

**Tried next.** Leaving records that are not known to be committed out of flagged answers, on real processes with a save made into a cut. Both were undone.

- At the old primary only: it hid the save, but once it was killed its neighbour showed it.
- At every server: that hid it, and confirmed saves too. With 16 writers at the far site when the link was cut, 1, 4, 5 and 16 of their last files were missing from flagged answers in four runs, and none without the change.

No such rule can cure it. A server that has a record, and has heard no more, is in the same state whether the record never left its site or was confirmed a moment later. It must show it in the second case, and so does in the first.
Giving up provisional replies would help only the primary, and only until it restarts.

**Left to try.** Only a commit in two phases: confirm nothing until every server in sync has the commit itself on disk, and show only that. Every change would cross the link twice as often. It has not been built.

**Why it is no fault.** The refusal is true: the change is in no history that anyone was promised, and no unflagged answer ever shows it. The read is flagged, and the fifth promise says only that such a read may be out of date.
Nor can the two be kept apart. Take three runs that are alike until the primary's site has journalled the record and hears no more.

1. The record reached the other site, whose servers confirmed it. The cut-off site must show it, or its flagged answers lack a change that was confirmed while it was in sync.
2. The record never left, and the site died. The writer must be given the retry's true refusal, since a site's death may cost only a pause.
3. The record never left, and the site is only cut off.

The cut-off site cannot tell 3 from 1, so it shows the record. The writer cannot tell 3 from 2, so it is refused. Only the commit in two phases does away with run 1.

**Test.** `TestX860...` pins the refusal. [The limits](../../docs/limits.md#5-closed-files-can-be-read-from-any-site-that-is-up) tell users.

**Found by** X535's fixer, by reading.

**Attacked,** by reasoning. Having the writer wait, or ask the witness, does not tell run 2 from run 3, since the witness hears nothing of that site in either. The proof stands.
