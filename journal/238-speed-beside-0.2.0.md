# 238. Speed beside 0.2.0

*2027-01-08.* Commit 12e118cb and 8ccd8fbc ran in turn, three times each, on the lab, on a virtual machine of 32 cores that ran nothing else.
Its host was shared: the processors waited 1, 91 and 10 s in the old build's runs, and 103, 105 and 19 s in the new one's.

| | 0.2.0 | 12e118cb | goal |
|---|---|---|--:|
| small file, trips: near | 1.37, 1.35, 1.37 | 1.36, 1.36, 1.40 | 1.25 |
| far | 1.36, 1.29, 1.34 | 1.31, 1.35, 1.36 | 1.25 |
| centre | 2.44, 2.34, 2.45 | 1.86, 1.88, 1.90 | 1.8 |
| 256 KiB: near | 3.02, 2.76, 2.91 | 2.83, 2.89, 2.90 | 1.7 |
| far | 1.87, 1.78, 1.82 | 1.71, 1.78, 1.84 | 1.6 |
| centre | 5.06, 4.90, 4.98 | 2.84, 2.80, 2.88 | 2.6 |
| 2 MiB: near | 5.00, 4.15, 3.97 | 3.65, 3.76, 3.88 | 2.9 |
| far | 5.37, 4.16, 3.81 | 2.59, 2.65, 2.65 | 2.6 |
| centre | 8.38, 7.24, 7.06 | 3.56, 3.72, 3.68 | 3.8 |
| `cp -a`, trips a file | 7.36, 7.24, 7.37 | 5.28, 5.34, 4.89 | 4.3 |
| `tar x` | 6.82, 7.04, 6.87 | 5.02, 4.80, 4.59 | 4.3 |
| `rsync -a` | 23.83, 24.46, 24.46 | 10.28, 10.20, 9.83 | 10 |
| `rm -rf` | 4.07, 4.13, 4.16 | 2.28, 2.27, 2.24 | 2.1 |
| flat out, own directories | 10,171, 7,991, 8,844 | 14,716, 15,156, 15,237 | 45,000 |
| shared | 4,054, 4,590, 4,278 | 9,655, 8,782, 11,341 | 25,000 |
| stream, MB/s: write | 228, 465, 550 | 584, 480, 580 | 1,500 |
| first read | 783, 825, 538 | 633, 759, 711 | 2,000 |
| again by 4 KiB, times local | 33, 43, 39 | 74, 57, 31 | 1.2 |
| small files read a second: first | 397, 396, 417 | 669, 617, 618 | 1,500 |
| again | 938, 886, 1,059 | 1,165, 1,085, 1,136 | 2,500 |
| Python: first, s | 2.76, 2.82, 2.75 | 2.78, 2.91, 2.79 | 1 |
| again, times local | 5.8, 7.7, 7.0 | 6.7, 10.7, 7.8 | 2.5 |
| `ls -lR`: first, s | 3.09, 2.64, 2.30 | 2.43, 2.90, 2.72 | 1 |
| again, times local | 108, 255, 157 | 181, 142, 158 | 50 |

Only 2 MiB from a centre meets its goal. The gain for `ls -lR` that fetching ahead showed by itself does not show here, and the reason is not known.
A stream's reads have worse medians, in the runs whose processors waited most. That may be noise or a regression.
