# 630. Sharing the first hop

*2027-01-10.* [At full size](505-where-the-time-goes-in-mid-round.md), one site's stores took in nearly every byte first. They hashed and forwarded it, and were the busier.
A centre's shortest route begins at the site without the primary. Large files were meant to keep to the mount's preference instead. But an upload begins after 256 KiB, and a growing file was taken to be like the last one saved, which in a mixed job is small.

| design | |
|---|---|
| Guess the size better | It is a guess about a program, and mounts that all prefer one site would still load that one |
| Always toss a coin | Half of a quiet grid's middling saves would lose half a trip |
| Ask the stores how busy they are | What is busy depends on the machine, and they know nothing of the centre's paths |
| **Share once the client's own streams queue** | Built |

Streams queue if their mean wait for receipts is eight trips, or if eight are under way at one site. A new one then begins where the client has fewer, so a slower way gets fewer; a tie is a toss.
The other site's quickest ping must be within a third of the usual one's, since a longer path may lead across the link. Clients at a site, and uploads of one request, are as they were.

## What it gains

A centre's mount on real packets, with one store at each site, on a quiet machine of 32 cores. Three runs in turn of one build, with the rule off and on; the median and the range, in MB/s. The files were not read back.

| | 32 writers of 2 MiB: off | on | 8 writers of 27 MB: off | on |
|---|--:|--:|--:|--:|
| every path has 1 Gb/s each way | 114 (111–115) | **195** (164–199) | 121 (120–124) | **186** (177–197) |
| each store has one core | 280 (222–292) | 320 (273–332) | 285 (171–335) | 350 (267–363) |

In the second row the ranges overlap. Its 2 MiB files gained 10 to 23% in each pair of runs, which is about what arithmetic gave. The stores' costs, 2.1 and 3.2 s a GB, became 2.7 and 2.6. It has not run on separate machines.

## What it costs

A storm from a centre now fills both of its paths and both directions of the link, where it left one of each clear. With 400 Mbit/s on every path, 40 files of 9 MiB were written at once. These are single runs on four busy cores:

| | the storm, s | 4 KiB saved by that mount, ms: mean; slowest | by a mount at the primary's site |
|---|--:|--:|--:|
| all by the primary's site | 10.3 | 81; 574 | 32; 116 |
| all by the other site | 9.1 | 39; 721 | 26; 70 |
| shared, two runs | **5.3 and 5.8** | 108 and 144; 1,145 | 61 and 57; 426 |

So where the paths are the limit, small saves take two or three times as long, for about half as long a time. Nothing paces a centre's own paths; [fewer lanes](631-what-holds-the-bytes-back.md#slowdowns) took that mount's mean back to 79.

## Two wrong drafts

The first required the two distances to be equal. But the usual site is pinged through the very queue that calls for sharing, and seemed further: 55 MB/s for 46, and 70 once a nearer site would do.
The second knew of queues only from streams that had ended, so a checkpoint of 64 files gained nothing. It now takes 7 s, for 13. A mount's very first burst may still go one way, if it has timed neither site.
