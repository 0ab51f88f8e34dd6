# 714. An hour on 0.5.0

## The question

Does anything grow, or slow down, in an hour of steady saving, reading and removing? [The last such hour](123-an-hour-and-220-million-files.md) was before 0.1.0.
Four machines of 4 cores each had a metadata server and a store. Two more, at a centre, each had two mounts, and wrote through one and read through the other as an ordinary user. Each path took 9 ms.
Each client ran `bench soak --rate 400`, and `bench soak --size 32MiB --rate 20 --workers 32 --dirs 8`. The build was 7da4a297a, whose servers and mounts are those of 60ddbcd3b.

## The answer

**3,024,000 files, 153 GB, were saved, read back and removed, with no error and no wrong byte. All was level but the primary's memory.** The hosts stole 2 to 5%. A starved primary handed over once, after 36 minutes.
Times are the median over the rounds, and the rest the most in each ten minutes.

| minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
|---|--:|--:|--:|--:|--:|--:|
| a small save, p50 / p99, ms | 29 / 130 | 31 / 108 | 29 / 111 | 32 / 120 | 28 / 108 | 26 / 116 |
| the longest call of any kind, s | 2.0 | 1.1 | 0.8 | 1.4 | 0.8 | 1.3 |
| MiB resident: **the first primary** | 1,541 | 1,875 | 2,138 | 2,490 | 2,576 | 2,633 |
| ... **the second** | 1,258 | 1,304 | 1,304 | 1,497 | 1,798 | 2,080 |
| ... a follower | 1,244 | 1,295 | 1,308 | 1,333 | 1,327 | 1,328 |
| ... a store | 220 | 226 | 229 | 229 | 230 | 230 |
| ... a writing mount | 292 | 289 | 289 | 285 | 293 | 284 |
| ... a reading one, with a cache of 2 GiB | 2,512 | 2,509 | 2,520 | 2,512 | 2,512 | 2,513 |
| MiB on disk: a store | 10,199 | 13,192 | 12,887 | 12,758 | 12,615 | 12,637 |
| ... a metadata server | 513 | 605 | 586 | 645 | 622 | 669 |

Goroutines, descriptors and the mounts' inodes were level too. A site's stores held about ten minutes' worth of the load, though files lived for half a minute. Earlier runs held 100 s' worth, and the difference was not traced.

## The primary's memory

The primary grew by 30 MiB a minute. Its heap had 419 MB of old records, which [moulds were keeping](bugs/X5012-moulds-keep-whole-records.md).
To try the cure by itself, 64 threads on a lab's mount made 6,400 directories in each round, with one file of 30 kB in each. These are MiB of the primary's heap after a collection, in one run each, on one machine of 8 cores.

| after round | 1 | 4 | 8 | 12 | all twelve took, s |
|---|--:|--:|--:|--:|--:|
| 60ddbcd3 | 180 | 307 | 439 | 536 | 132 |
| with each value copied, as it now is | 150 | 154 | 170 | 178 | 146 |

An earlier pair of three rounds took 41 and 40 s. What still grows is probably the findings themselves, which are counted and bounded.

The soak itself was then run with the cure for ten minutes, on six other machines. From the second minute to the tenth, the primary grew by 67 MiB and a follower by 26. Without it they had grown by 200 and 28.
