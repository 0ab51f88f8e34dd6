# 611. Large uploads are repeated too

*2027-01-10.*

**Problem.** [Repeats](510-repeating-late-work.md) stopped at 8 MiB, and the mean file has 27 MB. An idle slow disk declines nothing, so the first such files waited for it.

## Chosen

The whole blob is sent again, to two other stores, even while it is still being written. The race and the pairing of receipts are as for small ones.

| question | answer | why |
|---|---|---|
| what is timed? | the time in which the stream had bytes to send, or awaited its receipts | the rest is the writer's |
| against what? | the client's last 32 large uploads, for each byte | few have the same size |
| when is it late? | at twice what few exceed, which is at least three times the median, and 250 ms | a repeat costs the whole blob |
| if the grid has become busy? | it goes only to a store with under four large uploads | times from an idle grid would make a job's first uploads all late |
| if the repeat loses? | the client forgets its times, and repeats none until it has eight more | so a wrong guess is paid for once |
| how much room? | 256 MiB beyond the blob, or beyond 1 GiB if it is still growing | |

**Only reasoned.** Going on at another store from where the first had got to needs receipts for parts, and so a new stored format. Asking the stores' disks would need no earlier uploads, but misses slow paths and processors.

## Measured

`large` in [the driver](drivers/slow-machines), on four cores of a busy machine: 30 files of 27 MiB in 10 s, and one disk of six takes 5 MiB/s. Three runs of each build, in turn. Every byte was read back.

| ms | before | after |
|---|---|---|
| p50 with the slow store | 99, 98, 127 | 99, 101, 120 |
| the slowest save | 5,192, 5,604, 5,568 | **688, 693, 771** |

A healthy grid's slowest took 160 to 200 ms. So a save that is repeated takes about four times that, and **not within twice.**

## Left

- A client that has not yet made eight large uploads repeats none, so a lone `twinfs cp` still waits. Nor are the stores' own copies repeated.
- The simulation seldom gets that far: 23 seeds made no large repeat. With two uploads in place of eight, 21 seeds reached the decision to make one, and passed.
- It was not timed on a grid that is busy throughout.
