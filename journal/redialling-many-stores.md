# Redialling many stores

On 249 machines, with 10,000 clients and 1,000 stores, an idle primary used 2.2 cores. It was a mistake in the trial: 878 of
the stores came from `bench crowd`, which listened on loopback. They reported to the primary, and refused its connections.
A wrong firewall would do the same, and so, for a minute, would a site whose stores have all stopped.

A channel that cannot connect tries five times a second, so that an outage ends promptly, and the primary had two to each store.

- **A longer wait for every channel** would slow the common case, in which one store restarts. Reasoned, not measured.
- **Forgetting a store that fails** would also forget that it fails, and clients would try it again. Likewise.
- **Chosen:** before it tries again, a channel to a store waits 5 ms for each other that is waiting, and 3 s at most.
  A few are hardly delayed, and up to 600 make about 200 attempts a second together. Channels to voters never wait.

| the idle primary's cores | |
|---|--:|
| the stores refuse, before | 2.19 |
| ... now | 0.97 |
| the stores can be reached (`bench crowd --host`) | 0.71 |

The price is that a process which has lost hundreds of stores may take 3 s longer to find each again. When a site of 61 returned,
saves were two-site after 3.9 and 5.4 s in two runs before the change, and after 5.7 s in one with it.

**Later.** The first channel did not wait at all, so channels that failed at different instants never met, and were not slowed. The
test had them all wake at one instant, and failed only by chance. Spread out, 100 made 498 attempts a second. Each now counts itself.
