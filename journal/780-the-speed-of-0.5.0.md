# 780. The speed of 0.5.0

`test/measure/compare.py` ran once for each system, as [the benchmarks](../docs/benchmarks.md#beside-cephfs) describe. The host stole 2 to 6% of the time. The rows for 2 MiB [have since been mended](781-a-lone-writer-and-cold-lanes.md).

| | c5d9d56f | 0.4.0 | e7607eb | CephFS |
|---|--:|--:|--:|--:|
| one writer, p50 in ms: a small file, near | 13.1 | 12.8 | 37.1 | 16.4 |
| ... far | 13.1 | 12.5 | 55.4 | 34.4 |
| ... at the centre | 17.6 | 17.4 | 103 | 34.4 |
| ... 256 KiB, near | 29.7 | 27.9 | 58.8 | 16.6 |
| ... far | 17.7 | 25.8 | 77.2 | 36.5 |
| ... at the centre | 28.5 | 26.4 | 144 | 37.9 |
| ... 2 MiB, near | 124 | 48.2 | 141 | 26.7 |
| ... far | 75.4 | 30.7 | 157 | 46.8 |
| ... at the centre | 118 | 40.5 | 186 | 43.9 |
| one save in each half second, p50 in ms: a small file | 28.0 | 27.6 | 106 | 38.2 |
| ... 256 KiB | 29.6 | 100 | 182 | 65.1 |
| ms a file: `cp -a` | 38.5 | 38.4 |  | 14.9 |
| ... `tar x` | 35.9 | 36.0 |  | 14.1 |
| ... `rsync -a` | 89.2 | 88.0 |  | 37.0 |
| ... `rm -rf` | 21.2 | 21.4 |  | 18.4 |
| 1,024 writers, small files a second: own directories | 6,609 | 7,633 | 1,626 | 1,449 |
| ... their p99, ms | 432 | 292 | 740 | 1,169 |
| ... shared directories | 7,074 | 5,558 | 3,321 | 846 |
| ... their p99, ms | 239 | 311 | 674 | 4,056 |
| one stream of 512 MiB, MB/s: written | 526 | 284 | 260 | 218 |
| ... first read | 695 | 561 | 263 | 234 |
| 64 MiB of it again, by 4 KiB, ms | 455 | 459 | 978 | 30.2 |
| one reader, small files a second: first | 599 | 472 |  | 42.1 |
| ... again | 1,084 | 1,107 |  | 514 |
| Python starts, ms: first | 1,431 | 1,396 |  | 7,314 |
| ... again | 694 | 729 |  | 1,564 |
| `ls -lR` of its library, ms: first | 2,362 | 2,505 |  | 7,636 |
| ... again | 1,651 | 1,679 |  | 4,528 |

The manual's other figures for one machine are single runs of 6177273a.
