# X5010. A lone site crowds a few of its stores

- **Found by:** a failover in a burst, with 50 stores on each machine, [at 1,005 nodes](../710-what-is-slow-at-a-thousand-nodes.md). 0.4.0 has it too.
- **Showed:** for 20 s after the failover the grid saved half of what fell due. One machine had 28,000 connections, and its stores kept falling silent.
- **Cause:** a machine's stores have consecutive numbers, and windows ran in that order. A second copy must be on another machine, so all 50 stores of one sent theirs to the first eight of the next.
  Those grew slow, the herd moved on to the next few, and each move was thousands of handshakes.
- **Fixed:** a listing spaces each machine's stores evenly.
- **Test:** `TestX5010ALoneSitesSecondCopiesFallOnAllItsStoresAlike`.
