# 289. Speed with polling and stripes

*2027-01-08.* Commit ae45c435 and 8ccd8fbc ran in turn as in [238](238-speed-beside-0.2.0.md). The host was shared: the processors waited 442, 4 and 44 s in the old build's runs, and 204, 97 and 26 s in the new one's.

| | 0.2.0 | ae45c435 | goal |
|---|---|---|--:|
| small file, trips: near | 1.35, 1.43, 1.38 | 1.86, 1.41, 1.40 | 1.25 |
| far | 1.30, 1.30, 1.35 | 1.82, 1.36, 1.40 | 1.25 |
| centre | 2.41, 2.39, 2.74 | 2.25, 1.93, 1.92 | 1.8 |
| 256 KiB: near | 3.02, 2.93, 3.00 | 3.40, 2.90, 2.93 | 1.7 |
| far | 1.77, 1.88, 1.86 | 2.57, 1.83, 1.91 | 1.6 |
| centre | 5.03, 5.08, 5.16 | 3.52, 2.85, 2.89 | 2.6 |
| 2 MiB: near | 4.94, 3.98, 4.12 | 5.40, 3.85, 4.03 | 2.9 |
| far | 5.04, 4.17, 3.94 | 4.14, 2.81, 2.81 | 2.6 |
| centre | 7.88, 7.33, 6.93 | 4.57, 3.82, 3.88 | 3.8 |
| `cp -a`, trips a file | 7.31, 7.49, 7.39 | 5.32, 4.76, 4.79 | 4.3 |
| `tar x` | 6.92, 7.00, 7.03 | 5.33, 4.75, 4.70 | 4.3 |
| `rsync -a` | 25.3, 24.7, 24.3 | 11.1, 10.1, 10.1 | 10 |
| `rm -rf` | 4.89, 4.20, 4.29 | 2.44, 2.32, 2.30 | 2.1 |
| flat out, own directories | 1,958, 8,065, 6,442 | 10,725, 13,624, 13,913 | 45,000 |
| shared | 1,479, 3,414, 3,342 | 10,160, 9,033, 9,208 | 25,000 |
| stream, MB/s: write | 248, 504, 508 | 418, 605, 519 | 1,500 |
| first read | 564, 763, 698 | 740, 1,115, 1,043 | 2,000 |
| again by 4 KiB, times local | 64, 37, 32 | 32, 34, 24 | 1.2 |
| small files read a second: first | 399, 391, 402 | 717, 1,214, 1,250 | 1,500 |
| again | 1,192, 1,002, 1,036 | 501, 1,689, 1,771 | 2,500 |
| Python: first, s | 2.86, 2.78, 2.82 | 2.41, 1.03, 1.16 | 1 |
| again, times local | 5.6, 7.3, 8.6 | 12.7, 3.4, 4.2 | 2.5 |
| `ls -lR`: first, s | 3.03, 2.69, 2.79 | 6.68, 1.62, 1.55 | 1 |
| again, times local | 118, 160, 167 | 124, 82, 68 | 50 |

**No median meets its goal.** In the most contended run, reading small files again and `ls -lR` were slower than in 0.2.0. Polling may cost time on such a host; that was not tested apart.

**Stripes did not make a stream quicker.** In turn, 5784bb3e wrote 231, 537 and 551 MB/s, and d809229b 562, 543 and 581. With the stores in memory they wrote 429, 459 and 477, against 470, 473 and 547.
So neither the disk nor the spool is the limit, and what is has not been found.
