# A large upload goes to the least busy store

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

**Later.** On 249 slower machines, 61 stores a site gave 87% of linear by this measure. See [the figures](../docs/scale.md).
