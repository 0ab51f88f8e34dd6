# 201. Bundles

**Problem.** A small file that goes inline is written six times, and crosses the link three times. By way of the stores it is written twice and crosses once, but each file had its own put, forward and reply ([096](096-staged-saves.md)).

| option | |
|---|---|
| Files share a blob. | It would also spare keys and receipts. But deletion, grants, quotas, repair, `fsck` and salvage would all need ranges. Not built. |
| One receipt for several blobs. | A save would have to carry or name the others'. Not built. |
| **Blobs stay apart, and share the work.** | No message or stored format changes. |

- A store takes the puts of one message that have one user and one second hop as a bundle: one write, one forward, one reply.
- A client keeps to one store at each site for 50 ms. Once eight requests are unanswered, its messages of puts leave 1 ms apart.
- A mount at the far site sends small saves [beside their requests](095-receipts-go-to-the-primary.md) from when 32 are under way until 8 are. That takes one round trip, as inline does. It waits for protocol 5 to be retired, since older stores make no bundles.

A mount at the primary's site, or at a centre, stays inline until admission control turns it away. The stores would cost it a round trip, or half of one.

**Measured** on 32 virtual cores, in three runs of 3 s in turn with 7f373d7a, which is before [the rules ran ahead](211-rules-on-all-cores.md). 1,024 writers used four mounts, two at each site, with census sizes (12.9 KB).
The host was slow: a mount took 1,200 µs for a file, four times the usual. Every load was at the grid's limit, so the runs say nothing of p99. Figures are medians, and ranges.

| | before | after |
|---|--:|--:|
| bundles by themselves, with `inline_bytes=0`: µs a file at the stores | 835 (810-848) | **622** (609-636) |
| ... files a second | 10,905 (9,616-11,102) | 10,694 (10,588-10,950) |
| ... bytes on disk; on the link, over the file's size | 2.3; 1.1 | 2.3; 1.1 |
| defaults, own directories: files a second | 8,600 (8,546-8,725) | 8,953 (8,746-9,181) |
| ... disk; link | 8.6; 3.6 | **5.2; 2.1** |
| ... µs a file: metadata servers; stores | 874; 376 | 765; 563 |
| defaults, shared directories: files a second | 4,434 (4,077-4,571) | 4,268 (3,950-4,360) |
| ... disk; link | 9.3; 3.7 | **6.0; 2.2** |
| ... µs a file: metadata servers; stores | 1,307; 402 | 1,164; 665 |

So the disks and the link carry two fifths less, the servers take 6 or 7% more processor time, and the rate is as it was.

**A wrong guess** was that bundles would make the stores as cheap as destaging does. At these rates a mount makes under three puts a millisecond, so by arithmetic its bundles are that small. The stores were not profiled.

**What is left.**
- A link that carries each byte once needs the primary's site to use the stores too. That is two round trips, 24 ms on an idle grid, so it cannot go with a p99 of 27. Only staged saves give both.
- At the grid's limit, with everything on the stores, a fifth more files were saved. Admission control does not notice, as it watches commits and not the queue before the sequencer.
