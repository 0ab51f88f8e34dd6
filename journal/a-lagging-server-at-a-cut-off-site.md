# A lagging server at a cut-off site

## The problem
We had promised that a flagged answer has every change that was confirmed while its *site* was up. But a site is up with one of its two servers.
If the other was away, and the site is cut off before it has caught up, nothing brings it level: only a primary sends records. Clients ask
the server with the newest journal, so all is well until that one restarts. They then turned to the other at once, and a file that they had just read was gone.

Clients also chose by the position that each server had last told them, which a server does not repeat as it catches up.

## Options (reasoned, except the last)
1. **The lagging server refuses to answer.** If its neighbour is dead, the site serves nothing, against the fifth promise.
2. **It copies its neighbour's journal.** That is the only option that outlasts the neighbour's death, and only if the two have met. But two servers without
   a primary may both be unsure of their disks, and epochs' numbers do not tell two histories apart. A mistake would splice histories, to make
   flagged answers fresher after three faults. Not done.
3. **Each client remembers the newest position that it has seen.** That does nothing for a new client, as every command is.
4. **The server says that it lags.** Chosen. It knows from its neighbour's gossip, and says so for as long as that is heard, and 4 s more. A client whose best
   server says so asks the others where they are, and waits. It waits for 4 s at most, once, in case it alone cannot reach the neighbour.

`TestFlaggedReadsDoNotGoBackwardsWhileTheBetterServerRestarts` restarts the better server under an old client and a new one. Without the wait, both got `ENOENT`.

## What remains
If the better server stays away, the answers do go backwards, flagged. The promise now names the server, and not the site.
