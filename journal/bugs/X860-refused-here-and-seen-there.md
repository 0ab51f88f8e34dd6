# X860. A change that is refused at the site that took over can be seen at the other (open)

**Shows.** What is left of [X535](X535-a-refused-change-was-seen.md). A change reaches the lease holder's site just before that is cut off, and its record does not leave. The writer fails over within 4 s, and the retry is refused,
as another has taken the name. Flagged reads at the cut-off site show the first attempt until the cut heals. Likewise for readers that can reach only an old primary.

**Cause.** The writer cannot tell a site that is cut off from one that is dead, nor an attempt that was journalled from one that was refused or never arrived.

**Tried.** Reporting an unknown outcome for every refused retry whose epoch has changed, if a site has been dropped. The test then passed. But true refusals became `EIO` whenever a site died, for which a pause and no error is promised:
4 of 20 seeds of the simulation failed, with `-seed 100 -faults site-dies,site-hangs,holder-cut-off`. That is far more common than the bug, so it was undone. No rule in the writer can keep both promises.

**Left to try.** Having flagged answers leave out what the old primary knows that it never confirmed. It would have to tell its neighbour, and give up provisional replies, which others confirm.
After its restart nobody would know, so that too would only narrow it.

**Test.** `TestX860...`, expected to fail.

**Found by** X535's fixer, by reading.
