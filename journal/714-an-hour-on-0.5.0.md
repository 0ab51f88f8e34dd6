# 714. An hour on 0.5.0

## The question

Does anything grow, or slow down, in an hour of steady saving, reading and removing? [The last such hour](123-an-hour-and-220-million-files.md) was before 0.1.0.
Four machines of 4 cores each had a metadata server and a store. Two more, at a centre, each had two mounts, and wrote through one and read through the other as an ordinary user. Each path took 9 ms.
Each client ran `bench soak --rate 400`, and `bench soak --size 32MiB --rate 20 --workers 32 --dirs 8`. The build was 7da4a297a, whose servers and mounts are the release's.

## The primary's memory

The primary grew by 30 MiB a minute. Its heap had 419 MB of old records, which [moulds were keeping](bugs/X5012-moulds-keep-whole-records.md).
To try the cure by itself, 64 threads on a lab's mount made 6,400 directories in each round, with one file of 30 kB in each. These are MiB of the primary's heap after a collection, in one run each, on one machine of 8 cores.

| after round | 1 | 4 | 8 | 12 | all twelve took, s |
|---|--:|--:|--:|--:|--:|
| 60ddbcd3 | 180 | 307 | 439 | 536 | 132 |
| with each value copied, as it now is | 150 | 154 | 170 | 178 | 146 |

An earlier pair of three rounds took 41 and 40 s. What still grows is the findings themselves, which are counted and bounded.
