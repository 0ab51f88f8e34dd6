# 52. Listing, choosing and redialling among many stores

*2027-01-04.*

## Listing the stores, and choosing among many (2027-01-04)

### The list

Every client needs every store's address, since a file may be on any. The list was sent whole, 60 KB for 1,000 stores,
and each client that met a failed store asked again. It was the one cost that grew as clients times stores. The options
were reasoned, not measured:

- **Addresses in each layout.** Every open pays, and placement still needs a list.
- **A version in the catalog, with an index by it.** Exact, but a new stored format for what is only a hint.
- **Digests of pages.** A tenth of a site failing touches nearly every page.
- **Each server notes when it saw a store change.** Clients alternate between servers, and one that missed a store's
  going down and coming back would leave the client believing it down for ever.
- **Chosen:** the client names the digest of the list that it has. A server keeps its last 64 lists, and sends the
  difference, or everything if it never saw that one. Free space is rounded so that it is seldom news.

A server rereads the table at most each 100 ms for 1,000 stores, unless there is a new store, which a layout might name.

### Windows

A client writes to a window of eight stores, and each store forwards to eight at the other site, so that writing needs few
connections. Three things were wrong with that, all found by reading:

- A store's window began at its number. Numbers are dealt out to both sites as stores happen to register, so some far
  stores had many more feeders than others. Windows now begin at the store's rank within its site.
- Clients' windows overlap by chance. A client now jumps to another after an upload of 16 MiB or more. At first it jumped
  after every 16 MiB in all. With 100 stores a site on one busy machine, that saved 1,350 to 1,490 files a second of up to 1 MiB,
  and the present rule 1,520 to 1,770. A build from before all these changes, and many others, saved 1,920 to 2,210.
- Destaging chose its two stores independently, and so in time connected every pair. It now keeps to the windows.

These changes were expected to make throughput linear in the stores, and did not: see [the figures](122-a-thousand-nodes.md#the-runs-of-earlier-builds).
Reads, and repair's fetches, still connect to whichever store has the copy, and hang up after a minute's rest.

### A site that has just died

For a few seconds its stores are still listed as up, and a reader there spent 1.5 s on each that it tried. On 101 machines
that made the longest call 3.3 s, of which the failover was 1.8. With hundreds of stores a reader would never learn them all.
So once a site leaves the membership, reads try it last, until they have a list made 5 s later.

**Later.** One save still took 3.3 s there. Reading the code showed a way: a save that is in flight needs a second copy at the site that
is left, and that was fetched from the client's own, dead, site. It now comes from the other. In three runs on 249 machines, no
save at the loss of a site then took over 2.2 s. A few reads took 2.8.

## A large upload goes to the least busy store (2027-01-04)

With 24 stores a site, each on its own machine, throughput was 72% of what linear growth from 4 a site would give. The suspects were the
machines, their tunnels, the pacing and placement. To tell them apart, a bare program sent 16 MiB at a time over TLS from each
client to a near store and on to a far one, with a sync at both. All rows are from the same 101 machines, within ten minutes, with a client of
four writers for each store. They are single runs of 12 s, and the sum of the clients' rates, in MB/s.

| | 4 stores a site | 24 | of linear | slowest to fastest store, at 24 |
|---|--:|--:|--:|--:|
| bare, each client to a pair of stores of its own | 620 | 3,460 | 93% | 121 to 171 |
| bare, stores by chance | 495 | 2,610 | 88% | 86 to 141 |
| twinfs, by chance, not paced | 282 | 1,300 | 77% | 45 to 87 |
| twinfs, by chance | 335 | 1,610 | 80% | 51 to 92 |
| **twinfs, the least busy of three** | 382 | 2,010 | 88% | 68 to 104 |
| ... with no jump to a new window after each file | | 2,070 | | 68 to 106 |

One client of the first row's eight failed to start, and its 545 is scaled up for that.

So it was mostly chance, which cost even the bare program a quarter. A client knew only its own uploads, so some stores had many
and others none, and the slower machines were dealt as much as the faster. The least busy store's machine was at 47%, and is now
at 67%. The p99 of a save fell from 3.8 to 2.7 s. Pacing was a wrong guess: without it, the rate was lower.

Now a store's answer to a ping says how many large uploads it has, and a client asks three stores before it sends. It does so only
for 4 MiB or more, or for a file that is still growing when its last was that large. It waits 30 ms at most. A tie goes to the store that was drawn first, so
a quiet grid still fills by free space.

Not chosen, by reasoning:

- **Load in the list of stores.** It would be seconds old, longer than an upload lasts, and every entry would always be news.
- **A fixed partner for each store.** It was the fastest bare, but a lost store's copies would all be on one other.
- **Asking the far stores too.** That costs a round trip of the link. The count includes forwarded uploads, so where both
  sites write, the near choice makes up for the far one's luck.
- **No jump.** It did as well here. But a few fast clients would keep to eight stores each, and some would share them.

The bare program is 1.7 times as fast as twinfs on these machines of one core. It has no checksums, framing or flow control of its own.

**Later.** On 249 slower machines, 61 stores a site gave 87% of linear by this measure. See [the figures](122-a-thousand-nodes.md#the-runs-of-earlier-builds).

## Redialling many stores (2027-01-04)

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
