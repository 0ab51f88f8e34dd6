# M7. The documents overstated what follows when a server is lost before the other site

**Found by** the review of 0f0cbb5.

**Showed.** `promises.md` said that writes resume once the server is replaced, and `limits.md` that the exception lasts two seconds. If the server went first, by however long, they do not.

**Cause.** With two voters left, the site's death is never recorded. The server that returns hears two voters under a two-site membership, and cannot know that its disk, or theirs, is not old.

**Fix.** The two documents now say so. Letting it vote would let old disks elect a primary (rule: a node catches up before it votes).

**Test.** None of its own. `TestTheStatusKnowsWhichVotersAreEnough` holds `twinfs status` to what the protocol does in this case.
