# X4282. The net gives up an unseen file that a link led to

- **Found by:** the review that found [X4081](X4081-the-net-gives-up-what-passes-a-quota.md), of which this is the rest.
- **Shows:** only a symbolic link changes in an absence. The file that it leads to is removed after a flagged answer, and is given up when room runs short.
  By reasoning, so is one if every server that knew of another client's flagged answer has restarted, or if its spans also take more than a whole quota of newer data.
- **Cause:** a removal does not name the link that led to it; word of flagged answers is only in memory; and a span does not say which of its files were unseen.
- **Tried,** for the link: `holdIfUnseen` also holds any file of a `rerouted` absence. That passes this bug's test, and fails `TestX3790SoDoesWhatHadOnlyMovedWithItsDirectory`, which wants other files to yield.
  For a day after most cuts, deleting any older file would free no room for a week, so a full site would stay full. It was not kept.
- **Open.** Nothing was built for the other two. [429](../429-servers-tell-of-flagged-answers.md) has the options for the restart.
- **Test:** `TestX4282...` in `meta/namespace`, which is expected to fail. It shows the link's case.
