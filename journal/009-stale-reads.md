# 9. Stale reads: what a server without a lease shows

*2027-01-04.*

## What a server without a lease shows (2027-01-04)

### The problem
A follower learns that a record is committed half a round trip after the client does. If the primary's
site dies in between, or every machine loses power, the last confirmed files are in the follower's
journal but not known to be committed. With no majority, nobody can decide whether they are.

### Options (reasoned, not measured)
1. **Show only what is known to be committed.** Files whose `close` succeeded would be missing from the
   one site that is left, for as long as the outage lasts, though they are on its disks.
2. **Show the whole journal, flagged as possibly stale.** A reader may see a save whose writer got no
   answer or `EIO`, and which a later primary cuts. Chosen.

Reads of closed files must keep working from whichever site is up, and option 1 breaks that for the
newest files, which are the ones that people look for first. Under option 2, a change that was refused
with `EROFS` is in no journal, so it is never seen. Answers that are not flagged never rest on such
records.

**Later.** We had missed that the generation number of a save which is cut is given to the next save. A review reproduced two lost
updates from that. A lock taken on a descriptor that had seen the cut save read it again, as current. And `If-Match` with its ETag replaced the
different save of the same number. Now a view drops what a stale server showed at its next current answer, and a flagged version matches nothing.
The same review found that `twinfs cp` could remove a tree that a flagged listing had called a link, and that a listing lost its flag when the cut healed.
[test/partitions/staleanswers_test.go](../test/partitions/staleanswers_test.go) holds all four.

A forced promotion or a restore used numbers again too, and there nothing was flagged. A mount that held such a file open
[gave the lost save](../test/recovery/forced_promotion_test.go) to every later open, and a lost version matched a new save. A first fix had the view notice a lower layout
version, which left the versions wrong. Instead, the generations of older files now jump, as sessions and inodes already did. It costs one key's
look-up for each save that is not a creation.

## A lagging server at a cut-off site (2027-01-05)

### The problem
We had promised that a flagged answer has every change that was confirmed while its *site* was up. But a site is up with one of its two servers.
If the other was away, and the site is cut off before it has caught up, nothing brings it level: only a primary sends records. Clients ask
the server with the newest journal, so all is well until that one restarts. They then turned to the other at once, and a file that they had just read was gone.

Clients also chose by the position that each server had last told them, which a server does not repeat as it catches up.

### Options (reasoned, except the last)
1. **The lagging server refuses to answer.** If its neighbour is dead, the site serves nothing, against the fifth promise.
2. **It copies its neighbour's journal.** That is the only option that outlasts the neighbour's death, and only if the two have met. But two servers without
   a primary may both be unsure of their disks, and epochs' numbers do not tell two histories apart. A mistake would splice histories, to make
   flagged answers fresher after three faults. Not done.
3. **Each client remembers the newest position that it has seen.** That does nothing for a new client, as every command is.
4. **The server says that it lags.** Chosen. It knows from its neighbour's gossip, and says so for as long as that is heard, and 4 s more. A client whose best
   server says so asks the others where they are, and waits. It waits for 4 s at most, once, in case it alone cannot reach the neighbour.

`TestFlaggedReadsDoNotGoBackwardsWhileTheBetterServerRestarts` restarts the better server under an old client and a new one. Without the wait, both got `ENOENT`.

### What remains
If the better server stays away, the answers do go backwards, flagged. The promise now names the server, and not the site.

That was judged again, by someone who had not made the change, and it stands. The promise that the system is built to has two parts: reads keep working
from whichever site is up, and a cut-off site may serve an older generation if it flags it. It does not say how old. A server with an old disk must catch up before it
answers, with one exception: a whole state that can reach nothing newer serves flagged reads. While the neighbour lives, the lagging server can reach something newer, and
clients go there. Once it is dead, that is the exception exactly.

Nor can the stronger promise be kept. Let the better server die before the other returns: the confirmed changes are then on no running machine of the site,
and the survivor cannot know of them. Only two things would prevent it. Option 1 breaks the first part of the promise. Counting a site as up only with both its servers makes
every save single-site when one server dies. Option 2 would shorten the exposure, and not end it. Those who prefer no answer to an older one have `--stale=refuse`.

**Later.** Option 2 [was built after all](bugs/P8-learning-from-the-neighbour.md), for committed records.
