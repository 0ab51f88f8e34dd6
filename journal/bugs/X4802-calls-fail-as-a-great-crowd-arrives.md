# X4802. Calls fail as a great crowd arrives

- **Found by:** `crowd` in [the driver](../drivers/slow-machines), on 32 cores. 10,000 clients start at once, and each fills a cache of 1,000 directories. The primary has eight cores and its standby four; the far servers share the crowd's twenty.
- **Showed,** in three runs, before any kill: 158 reads and 7 saves failed; the standby was dropped as silent for 2 s; 28 reads failed. The longest reads took 9 to 15 s, and saves 3 to 6. No check found a wrong answer.
- **Cause:** not traced, and the errors' texts were not kept. The crowd's own processors were full, and [a starved client takes its servers for silent](../311-a-crowd-on-separate-machines.md). So it may be the benchmark's.
  3,000 clients on two cores failed nothing in two runs, though in one a follower that shared its core fell silent.
- **Open.**
- **Test:** none.
