# X4802. Calls fail as a great crowd arrives

- **Found by:** `crowd` in [the driver](../drivers/slow-machines), on 32 cores. 10,000 clients start at once, and each fills a cache of 1,000 directories. The primary has eight cores and its standby four; the far servers share the crowd's twenty.
- **Showed,** in three runs, before any kill: 158 reads and 7 saves failed; the standby was dropped as silent for 2 s; 28 reads failed. The longest reads took 9 to 15 s, and saves 3 to 6. No check found a wrong answer.
- **Causes,** from 3,000 clients on one core, with the servers on three others. The first runs' errors were not kept, so that they were these is inferred.
  1. Reads failed as `not authorized`. The first process enrolled the last user first, and the others took that for the end, and began. That was the benchmark's, and is fixed.
  2. Saves failed as `read-only from here`, with servers that "do not answer": 41 to 371 in five runs. No server logged a warning. In four of them 50 more clients shared the servers' cores, and failed none of their 39,000 calls.
     So [a starved client takes its servers for silent](../311-a-crowd-on-separate-machines.md). Each of those had a three-thousandth of a core.
- **Since,** two arrivals of 10,000 on 32 cores failed no call. In one, a far server that shared the crowd's cores was dropped for 3 s.
- **Open,** for a client that gets no processor for seconds.
- **Test:** none.
