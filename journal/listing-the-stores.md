# Listing the stores, and choosing among many

## The list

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

## Windows

A client writes to a window of eight stores, and each store forwards to eight at the other site, so that writing needs few
connections. Three things were wrong with that, all found by reading:

- A store's window began at its number. Numbers are dealt out to both sites as stores happen to register, so some far
  stores had many more feeders than others. Windows now begin at the store's rank within its site.
- Clients' windows overlap by chance. A client now jumps to another after an upload of 16 MiB or more. At first it jumped
  after every 16 MiB in all. With 100 stores a site on one busy machine, that saved 1,350 to 1,490 files a second of up to 1 MiB,
  and the present rule 1,520 to 1,770. A build from before all these changes, and many others, saved 1,920 to 2,210.
- Destaging chose its two stores independently, and so in time connected every pair. It now keeps to the windows.

These changes were expected to make throughput linear in the stores, and did not: see [the figures](../docs/scale.md).
Reads, and repair's fetches, still connect to whichever store has the copy, and hang up after a minute's rest.

## A site that has just died

For a few seconds its stores are still listed as up, and a reader there spent 1.5 s on each that it tried. On 101 machines
that made the longest call 3.3 s, of which the failover was 1.8. With hundreds of stores a reader would never learn them all.
So once a site leaves the membership, reads try it last, until they have a list made 5 s later.

**Later.** One save still took 3.3 s there. Reading the code showed a way: a save that is in flight needs a second copy at the site that
is left, and that was fetched from the client's own, dead, site. It now comes from the other. In three runs on 249 machines, no
save at the loss of a site then took over 2.2 s. A few reads took 2.8.
