# X533. A promotion gave up the true history without saying so

**Showed.** After [X530](X530-old-disks-at-both-sites.md), one site's two servers held different histories. `twinfs status` showed only the one from the old disk, and `twinfs promote`
chose it, saying that it gave up only what the other site had.

**Cause.** Both took a conflict to be between sites, and a site's history to be its journal that reaches furthest.

**Fix.** In a conflict, both name a server whose journal ends elsewhere than its neighbour's, say that it is given up too, and say which server to stop in order to keep it.

**Test.** `TestX533AConflictWithinASiteIsToldOfBeforeAPromotion`.

**Cost.** A server that is merely behind is named too.

**Found by** a tester of the core.
