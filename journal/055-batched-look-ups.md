# 55. Batched look-ups, from all four servers

*2027-01-04.*

**Problem.** With the load on the same 32 cores, the four servers answered about 200,000 requests a second. None was short of
processor time, and the sequencer was idle half the time.

Profiles showed waiting for channels' locks. The load generator's 2,048 workers all selected on one context, which took a ninth of its
time. A server's readers did the same, and were woken once for each read.

Each worker and reader now has a context of its own, and a large batch's reads go to the readers in bundles of up to 16. A batch of
under eight is handed over singly as before, since its reads may each wait for the disk.

| requests a second | bundles | one by one |
|---|---|---|
| a quiet machine | 337,580 / 343,434 | 314,335 / 334,376 |
| ... reads' p99, ms | 12 / 12 | 16 / 15 |
| a shared one | 288,942 / 303,505 | 292,607 / 320,158 |
| ... the servers' processor seconds | 15.3 / 15.9 | 17.6 / 17.9 |

So bundles save a little. They are not what took the figure from 200,000: giving the load generator's workers their own contexts alone
gave 206,000 to 269,000. Between the two series nearby sockets changed from BBR to Reno, which is the likely cause, but was not measured
apart. The later runs also had 20,000 files, against 50,000.

With `GOMAXPROCS=8` for every process, one run gave 395,000. Much of what is left is threads waking one another.
