# X1200. After a slow failover from a silent site, a true refusal is reported as `EIO` (open)

- **Found by** the fixer of [X1166](X1166-a-slow-failover-hides-a-true-refusal.md), of which it is what is left.
- **Shows:** the lease holder's site hangs or loses power, and the failover takes over about 4.2 s, as on slow disks. A change that was in flight and is then rightly refused gives `EIO`.
  With 155 ms added to each write of the membership, five such failovers broke the checker's rule on errors 20 times. `TestEitherSiteDies` hangs a site once, so it can fail so.
- **Cause:** a silent site may only be cut off, and showing the first attempt to its readers. Nobody outside it can tell.
- **Why it stays:** passing the refusal on would widen [X860](X860-refused-here-and-seen-there.md), a wrong answer, to every slow failover. `EIO` is safe.
- **Left to try:** [fewer writes in a failover](../088-elections-on-slow-disks.md), which would make it rarer. Or X860's commit in two phases, which would end it. Neither has been built.
- **Test:** `TestX1200...` in `client/metaclient`, marked as a known bug.
