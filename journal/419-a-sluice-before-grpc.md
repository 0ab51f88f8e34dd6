# 419. A sluice before gRPC

*2027-01-09.*

**Problem.** Under a crowd, starved servers turn one failover into several ([X3556](bugs/X3556-a-failover-under-a-great-crowd.md)).

**The rig** is that test's, on four cores: 990 caching clients, ten savers in a process of their own, and one kill. For 25 s the other servers then run for 10 ms in each 100, or in each 40.

**What a trace showed.** Listings took under a tenth of a server's time. Most went on gRPC's reading and writing of small messages, about 700 in and 1,300 out each second; by the code, those are pings, keep-alives and refused reads.
The sockets' readers come before the turnstile, and waited 198 ms in Go's run queue at the median, and 526 at the 90th percentile. A vote or a renewal of the lease waits there too, at each end.

| build | share of a processor | serving after, s | further elections won | saves failed | longest save, s | reads done |
|---|--:|--:|--:|--:|--:|--:|
| C, with ten clients | 1/10 | 2.6 | 0 | 0 | 3.8 | |
| before | 1/10 | over 16 | not counted | 155 of 166 | 8.4 | 3,090 |
| [311](311-a-crowd-on-separate-machines.md)'s patch | 1/10 | 19.9 | 2 | nearly all | 8.4 | |
| A: and the turnstile moved to the socket, with turns of 1 ms and a sleep | 1/10 | 4.5 | 0 | 79 of 109 | 11.7 | 216 |
| B: no sleep, and its queue counts as overload | 1/10 | 5.8 | 0 | 0 of 94 | 9.1 | 261 |
| C: and listings have a lane | 1/10 | 6.2 | 0 | 53 of 66 | 16.2 | 4,929 |
| D: the old turnstile, and a sluice at the socket only while the lease is at risk | 1/10 | 5.8 | 0 | 34 of 42 | 16.9 | 3,251 |
| before | 1/4 | 3.2 | 0 | 0 | 4.9 | 19,058 |
| C | 1/4 | 2.6 | 0 | 0 | 3.1 | 4,350 |
| D | 1/4 | 2.8 | 0 | 0 | 4.8 | 3,171 |
| before, on cores that simulations shared too | 1/4 | 4.6 | 0 | 0 | 13.2 | 5,514 |
| 311's patch, likewise | 1/4 | 5.2 | 0 | 0 | 8.8 | 3,899 |
| the same again | 1/4 | 5.0 | 0 | 0 | 8.6 | 3,025 |

Each row is one run. The second, third and fourth were being traced.

**Kept:** 311's patch, without its command for benchmarks. It mends a queue at the table of leases, which this rig is too small to show.

**Not kept:** A to D; [the patch](patches/419-a-sluice-before-grpc.patch) is D. All four keep the lease. But B spares saves only by starving listings. In D the savers found the primary out of reach, probably since their own probes were held back. At a quarter of a processor fewer reads were done, but so they were with 311's patch alone.

**Left to try.** Clients must send less: a crowd should be told to ping slowly before the fault, and a connection should outlast a server's silence once that has said it is overloaded. D might then be enough.

The first row shows that the test's limit of 3 s is out of reach even with no crowd, since each message waits for its server's next turn.
