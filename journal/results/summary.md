# All results

`twinfs-test figures --runs 0` makes this page from the CSV files beside it. Each column is a commit of twinfs,
or another system. A cell is the median of the runs, with the least and the most if they differ.

## one-writer

One caller at a time, at the primary's site, at the other site, and at a centre that is a round trip from both. [Every run](one-writer.csv).

| case | figure | Gfarm 2.7.20 | CephFS 16.2 | e7607eb | ee9fa95 | 3d35acd | 11341d5 | 837a0e0 | 8af64b3 | CephFS 16.2, again | 52d1e11, real packets | e7607eb, again | 3d35acd, again | ed7fcf8 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| small file: primary's site | p50, ms | 42.7 (42.6–43.6) | 17 | 34.7 (34.3–35.9) | 11.7 (11.3–11.8) | 11.9 (11.4–12.6) | 12.4 (12.3–12.4) | 12.3 (12.1–12.4) | 12.5 (12.4–13) | 15.8 (15.1–16.4) | 12.4 | 35.2 (34.9–35.6) | 11.9 (11.8–12.5) | 11.8 (11.4–12.6) |
| 64 KiB: primary's site | p50, ms |  |  |  |  | 12.5 (11.9–13) | 13.2 (13–13.2) | 12.9 (12.8–13.2) | 13.1 (12.7–13.2) | 15.9 (15.6–16.1) | 13.3 | 35.8 (35.3–36.7) | 12.9 (12.3–13.3) | 12.5 (11.9–12.6) |
| 256 KiB: primary's site | p50, ms |  | 17 |  |  | 25.6 (24.6–26.7) | 26.3 (26.3–27) | 26 (25.7–26.8) | 26 (25.2–26.7) | 16.9 (16.2–17.6) | 26.3 | 37 (36.7–37.6) | 26.1 (25.5–26.4) | 24.7 (23.9–25.2) |
| publish: primary's site | p50, ms |  | 18 |  |  |  |  | 35.7 (35.5–36.1) | 36.6 (35.9–36.8) | 17.2 (16.4–18) | 36 | 49.1 (48.5–49.4) | 35.3 (34.4–35.5) | 34 (33.4–35.2) |
| append: primary's site | p50, ms |  |  |  |  | 11.3 (10.9–11.6) | 11.6 (11.5–11.7) | 11.5 (11.3–11.5) | 11.8 (11.7–12.2) | 14.7 (14.3–15) | 11.9 | 22.1 (21.9–22.9) | 11.5 (11.1–11.5) | 11.1 (10.8–11.6) |
| mkdir: primary's site | p50, ms |  |  |  |  | 11.1 (10.8–11.9) | 11.8 (11.6–12.4) | 11.8 (11.8–12) | 12.4 (12.4–12.5) | 1 | 11.7 | 12.1 (11.7–12.4) | 11.4 (11–11.4) | 10.9 (10.9–11.5) |
| rename: primary's site | p50, ms |  |  |  |  | 11.5 (11.1–12.2) | 12 (12–12.4) | 12 (11.8–12.8) | 12.6 (12.6–12.9) | 1.2 (1–1.4) | 12.1 | 12.5 (12.5–13.7) | 11.7 (11.4–12.1) | 11.2 (11.1–11.9) |
| unlink: primary's site | p50, ms |  |  |  |  | 11.5 (11.1–12) | 11.8 (11.6–12.2) | 11.9 (11.7–12) | 12.3 (12.2–12.6) | 0.8 | 11.9 | 11.8 (11.7–12.4) | 11.5 (11.4–11.6) | 11 (10.9–11.8) |
| small file: other site | p50, ms | 124 (123–125) | 39 | 53.9 (52.7–54.2) | 21.1 (21–21.2) | 21.3 (20.8–21.6) | 12.3 (12.1–12.6) | 12.1 (11.8–12.5) | 12.7 (12.5–12.8) | 35 (34.7–35.3) | 12.2 | 54.4 (54.2–55) | 21.5 (21.2–21.5) | 11.3 (11.2–12) |
| 64 KiB: other site | p50, ms |  |  |  |  | 22.3 (21.5–22.4) | 12.8 (12.8–13.3) | 12.9 (12.7–13.4) | 13.6 (13.2–13.6) | 34.2 (34–34.4) | 13.1 | 54.2 (54.2–55.6) | 22.4 (22.1–22.5) | 12.2 (11.7–12.7) |
| 256 KiB: other site | p50, ms |  | 39 |  |  | 34.7 (33.9–35.7) | 26.4 (26.3–26.9) | 16.6 (16.4–17.1) | 16.9 (15.7–16.9) | 36.1 (35.9–36.4) | 17.4 | 55.7 (55.5–56.9) | 35.3 (34.4–35.8) | 14.9 (14.2–15.7) |
| publish: other site | p50, ms |  | 51 |  |  |  |  | 35.3 (35–35.8) | 36.5 (35.6–36.8) | 44.8 (44.3–45.3) | 35.3 | 77.1 (77–78.5) | 62.9 (62.2–63.7) | 34.1 (33.1–35.5) |
| append: other site | p50, ms |  |  |  |  | 20.8 (20.2–20.9) | 11.3 (11.3–11.6) | 11.6 (11.6–11.7) | 12 (11.8–12.1) | 23.5 (22.9–24.1) | 11.2 | 31.9 (31.9–32) | 20.9 (20.6–21.1) | 11.2 (10.9–11.4) |
| mkdir: other site | p50, ms |  |  |  |  | 20.6 (20.5–20.7) | 11.9 (11.6–11.9) | 11.8 (11.6–11.8) | 12.1 (11.8–12.1) | 10.2 | 10.9 | 21.8 (21.4–22.2) | 20.6 (20.4–21) | 10.9 (10.7–11.2) |
| rename: other site | p50, ms |  |  |  |  | 21.2 (21.1–21.5) | 12 (11.8–12.2) | 12.1 (12–12.2) | 12.3 (12.2–12.4) | 10.4 (10.3–10.5) | 11.4 | 22.4 (22.2–22.8) | 21.1 (20.7–21.7) | 11.4 (11.1–11.5) |
| unlink: other site | p50, ms |  |  |  |  | 20.9 (20.7–21.3) | 11.7 (11.5–11.8) | 11.8 (11.7–11.8) | 12 (11.8–12) | 10.2 | 11.4 | 21.4 (21.4–22.1) | 20.8 (20.6–21.3) | 11.4 (10.9–11.6) |
| small file: centre | p50, ms |  | 50 |  |  |  | 21.6 (21.6–22.1) | 21.8 (21.4–22.1) | 22 (21.8–22.3) | 34.4 (34.1–34.6) | 21.2 |  |  | 21.4 (20.9–21.6) |
| 64 KiB: centre | p50, ms |  |  |  |  |  | 22.9 (22–22.9) | 22.6 (22–22.9) | 23 (22.7–23.1) | 34.2 (33.6–34.9) | 22.1 |  |  | 21.8 (21.3–22.2) |
| 256 KiB: centre | p50, ms |  | 42 |  |  |  | 45.5 (44.7–45.6) | 44.8 (44–45.3) | 45 (44.7–45.9) | 35.9 (35.7–36.1) | 45.2 |  |  | 43.4 (42.6–44.3) |
| publish: centre | p50, ms |  |  |  |  |  |  | 73.8 (73.2–73.8) | 74.5 (74.4–76.4) | 45 (44.2–45.9) | 74.6 |  |  | 72 (71.2–72.9) |
| append: centre | p50, ms |  |  |  |  |  | 21.1 (21.1–21.3) | 21.1 (20.6–21.1) | 21.6 (21.3–22) | 23.8 (23.1–24.5) | 21.4 |  |  | 20.6 (20.6–21) |
| mkdir: centre | p50, ms |  |  |  |  |  | 31.1 (31–31.3) | 30.7 (30.6–30.9) | 31.3 (30.8–32) | 10.4 (10.2–10.7) | 21 |  |  | 20.4 (20.3–21) |
| rename: centre | p50, ms |  |  |  |  |  | 31.3 (30.7–31.5) | 31 (30.9–31.6) | 31.6 (31.3–31.7) | 10.3 (10.2–10.5) | 30.7 |  |  | 29.9 (29.8–31) |
| unlink: centre | p50, ms |  |  |  |  |  | 30.8 (30.7–30.9) | 30.7 (30.6–31.2) | 31.4 (31.3–31.5) | 10.3 (10.1–10.6) | 30.5 |  |  | 30.2 (30–30.8) |

## own-directories

512 callers save small files at a fixed rate through two mounts at each site. Each mount fills its own directories. [Every run](own-directories.csv).

| case | figure | 3d35acd | 11341d5 | 837a0e0 | 8af64b3 | 7e0df17 |
|---|---|--:|--:|--:|--:|--:|
| 2000 a second | saved a second |  |  | 1,993 | 1,993 (1,992–1,994) | 1,994 (1,991–1,994) |
| 2000 a second | p50, ms |  | 14.4 (14.3–15) | 14.3 (14.3–14.6) | 14.3 (14.1–16) | 14.1 (13.8–18.4) |
| 2000 a second | p99, ms | 28.4 (26.7–33.9) | 22.3 (20.8–24.5) | 20.9 (19.4–21.4) | 49.9 (41.2–50.4) | 19.4 (18.9–50.2) |
| 2000 a second | processor time for a file, ms |  |  | 4.34 (4.27–4.55) | 4.15 (3.98–4.3) | 3.76 (3.58–4.82) |
| 2000 a second | written to disk, times the files' size |  |  |  | 10.8 (10.7–10.8) | 7.54 (7.43–7.63) |
| 2000 a second | sent over the link, likewise |  |  |  | 3.61 (3.61–3.63) | 3.62 (3.61–3.63) |
| 4000 a second | saved a second |  |  | 3,988 (3,987–3,988) | 3,986 (3,982–3,986) | 3,987 (3,986–3,988) |
| 4000 a second | p50, ms |  | 14.7 (14.7–15.2) | 15 (14.7–15.2) | 15.7 (15.7–19.1) | 14.4 (14.1–15.3) |
| 4000 a second | p99, ms | 30.4 (30.2–31.5) | 26.1 (24.6–26.2) | 23.2 (21.9–27.3) | 31.4 (25.7–41.1) | 22.1 (20.5–24.3) |
| 4000 a second | processor time for a file, ms |  |  | 3.07 (2.88–3.11) | 2.85 (2.82–2.94) | 2.63 (2.5–3.03) |
| 4000 a second | written to disk, times the files' size |  |  |  | 6.69 (6.67–6.88) | 6.72 (6.71–6.81) |
| 4000 a second | sent over the link, likewise |  |  |  | 3.6 (3.6–3.61) | 3.6 (3.6–3.62) |
| 7000 a second | saved a second |  |  |  | 6,972 (6,971–6,973) | 6,971 (6,968–6,974) |
| 7000 a second | p50, ms |  |  |  | 18.6 (18.1–20) | 16.3 (15.9–16.5) |
| 7000 a second | p99, ms |  |  |  | 35.8 (30.1–41.6) | 27.4 (27.1–27.4) |
| 7000 a second | processor time for a file, ms |  |  |  | 2.39 (2.35–2.46) | 2.28 (2.21–2.32) |
| 7000 a second | written to disk, times the files' size |  |  |  | 6.61 (6.59–6.61) | 6.64 (6.59–6.64) |
| 7000 a second | sent over the link, likewise |  |  |  | 3.6 | 3.6 (3.6–3.61) |
| 10000 a second | saved a second |  |  | 9,957 (9,955–9,964) | 9,895 (9,098–9,954) | 9,959 (9,957–9,965) |
| 10000 a second | p50, ms |  | 19 (18–21) | 19 (19–19.2) | 39.3 (20.4–84.3) | 18.4 (18.4–18.9) |
| 10000 a second | p99, ms | 52 (48–53) | 58 (56–94) | 55.6 (55.6–56.2) | 153 (58.1–414) | 45.6 (39.7–56.7) |
| 10000 a second | processor time for a file, ms | 2.36 (2.33–2.37) | 2.29 (2.29–2.4) | 2.42 (2.38–2.42) | 2.43 (2.36–2.71) | 2.2 (2.12–2.22) |
| 10000 a second | written to disk, times the files' size |  |  |  | 5.56 (3.63–6.83) | 6.73 (6.72–6.77) |
| 10000 a second | sent over the link, likewise |  |  |  | 2.9 (1.78–3.6) | 3.6 (3.59–3.6) |
| 20000 a second | saved a second | 14,361 (13,058–15,367) | 14,688 (14,300–14,875) | 13,727 (13,588–14,062) | 11,063 (11,053–13,367) | 13,669 (13,259–14,044) |
| 20000 a second | p50, ms |  | 890 (815–904) | 983 (973–1,003) | 1,345 (952–1,540) | 1,019 (946–1,151) |
| 20000 a second | p99, ms | 1,541 (1,191–2,067) | 1,429 (1,366–1,584) | 1,805 (1,680–1,880) | 2,676 (1,980–2,680) | 1,847 (1,682–2,006) |
| 20000 a second | processor time for a file, ms |  |  | 2.54 (2.42–2.69) | 2.62 (2.57–2.82) | 2.39 (2.39–2.53) |
| 20000 a second | written to disk, times the files' size |  |  |  | 5.14 (3.28–6.24) | 5.85 (4.76–7.89) |
| 20000 a second | sent over the link, likewise |  |  |  | 2.51 (1.61–2.96) | 2.73 (2.26–3.55) |
| 20000 a second, for 30 s | saved a second |  | 11,927 |  |  |  |
| 20000 a second, for 30 s | p50, ms |  | 5,552 |  |  |  |
| 20000 a second, for 30 s | p99, ms |  | 12,810 |  |  |  |

## shared-directories

The same, but every mount saves into all 64 directories. [Every run](shared-directories.csv).

| case | figure | 3d35acd | 11341d5 | 8af64b3 | 7e0df17 |
|---|---|--:|--:|--:|--:|
| 500 a second | saved a second |  |  | 497 | 497 |
| 500 a second | p50, ms |  | 26 (25.9–26.2) | 26.1 (25.6–26.5) | 25.4 (24.8–25.8) |
| 500 a second | p99, ms | 26.6 (25.4–26.9) | 43.8 (43.3–44.5) | 50.6 (50.1–52.6) | 41.3 (40.9–41.7) |
| 500 a second | processor time for a file, ms |  |  | 9.4 (8.86–9.62) | 8.6 (8.21–9.08) |
| 500 a second | written to disk, times the files' size |  |  | 11.6 (11.2–11.7) | 12.5 (12.5–13.1) |
| 500 a second | sent over the link, likewise |  |  | 3.75 (3.71–3.75) | 3.7 (3.7–3.72) |
| 2000 a second | saved a second |  |  | 1,987 (1,982–1,987) | 1,986 (1,986–1,987) |
| 2000 a second | p50, ms |  | 28.5 (28.5–29) | 28.6 (28.1–29) | 27.5 (27.5–27.7) |
| 2000 a second | p99, ms | 28.3 (27.1–28.6) | 38.7 (38.4–75.8) | 64.1 (60.8–70.7) | 33.4 (32.5–34.5) |
| 2000 a second | processor time for a file, ms |  |  | 4.3 (4.14–4.39) | 3.96 (3.92–4.01) |
| 2000 a second | written to disk, times the files' size |  |  | 10.8 (10.8–10.9) | 7.6 (7.56–7.68) |
| 2000 a second | sent over the link, likewise |  |  | 3.66 (3.65–3.66) | 3.66 (3.64–3.66) |
| 4000 a second | saved a second |  |  | 3,971 (3,968–3,971) | 3,973 (3,972–3,973) |
| 4000 a second | p50, ms |  |  | 33.4 (32.8–34.9) | 30.6 (30.4–30.8) |
| 4000 a second | p99, ms |  |  | 47.7 (45.3–53.4) | 41.1 (40–42.2) |
| 4000 a second | processor time for a file, ms |  |  | 3.13 (3.04–3.14) | 2.78 (2.77–2.79) |
| 4000 a second | written to disk, times the files' size |  |  | 6.9 (6.89–6.93) | 6.73 (6.7–6.79) |
| 4000 a second | sent over the link, likewise |  |  | 3.63 (3.62–3.64) | 3.63 (3.63–3.64) |
| 7000 a second | saved a second |  |  | 6,917 (6,916–6,947) | 6,947 (6,941–6,952) |
| 7000 a second | p50, ms |  |  | 45.7 (43–68) | 36.6 (36–36.9) |
| 7000 a second | p99, ms |  |  | 80.4 (77–112) | 53.7 (52.2–53.8) |
| 7000 a second | processor time for a file, ms |  |  | 2.7 (2.66–2.73) | 2.36 (2.32–2.41) |
| 7000 a second | written to disk, times the files' size |  |  | 6.68 (6.62–6.72) | 6.7 (6.66–6.72) |
| 7000 a second | sent over the link, likewise |  |  | 3.62 (3.62–3.63) | 3.63 (3.63–3.64) |
| 10000 a second | saved a second | 9,941 (9,939–9,945) | 9,733 (9,599–9,764) | 8,769 (7,768–9,118) | 9,908 (9,878–9,914) |
| 10000 a second | p50, ms |  | 164 (152–197) | 312 (141–458) | 45 (44.4–50.5) |
| 10000 a second | p99, ms | 65 (55–66) | 201 (195–271) | 570 (385–1,141) | 72.7 (70.8–75.1) |
| 10000 a second | processor time for a file, ms |  |  | 2.75 (2.69–2.84) | 2.51 (2.5–2.52) |
| 10000 a second | written to disk, times the files' size |  |  | 6.93 (6.85–6.94) | 6.88 (6.87–6.88) |
| 10000 a second | sent over the link, likewise |  |  | 3.61 (3.61–3.62) | 3.62 (3.62–3.63) |
| 10000 a second, for 60 s | saved a second |  | 8,885 |  |  |
| 10000 a second, for 60 s | p50, ms |  | 886 |  |  |
| 10000 a second, for 60 s | p99, ms |  | 6,749 |  |  |

## own-for-long

Each mount fills its own directories for 30 s. [Every run](own-for-long.csv).

| case | figure | CephFS 16.2, again, busy host | 52d1e11, real packets, busy host | e7607eb, again | 3d35acd, again | ed7fcf8 |
|---|---|--:|--:|--:|--:|--:|
| 8000 a second | saved a second |  |  |  |  | 7,995 (7,994–7,996) |
| 8000 a second | p50, ms |  |  |  |  | 16.5 (16.2–16.5) |
| 8000 a second | p99, ms |  |  |  |  | 26.2 (24.7–26.4) |
| 8000 a second | processor time for a file, without reading it, ms |  |  |  |  | 1.51 (1.48–1.52) |
| 8000 a second | written to disk, times the files' size |  |  |  |  | 7 |
| 8000 a second | sent over the link, likewise |  |  |  |  | 3.6 |
| 10000 a second | saved a second |  |  |  |  | 9,994 (9,993–9,994) |
| 10000 a second | p50, ms |  |  |  |  | 17.6 (17.2–18.7) |
| 10000 a second | p99, ms |  |  |  |  | 28.5 (28–34.5) |
| 10000 a second | processor time for a file, without reading it, ms |  |  |  |  | 1.44 (1.41–1.6) |
| 10000 a second | written to disk, times the files' size |  |  |  |  | 7.1 (7.1–7.2) |
| 10000 a second | sent over the link, likewise |  |  |  |  | 3.6 |
| 20000 a second | saved a second | 971 | 9,918 | 2,607 (2,598–2,634) | 13,417 (12,955–13,671) | 13,322 (12,536–13,386) |
| 20000 a second | p50, ms | 14,525 | 8,751 | 15,356 (15,285–15,357) | 4,796 (4,794–5,867) | 4,950 (4,265–6,664) |
| 20000 a second | p99, ms | 33,500 | 17,490 | 30,270 (30,227–30,291) | 11,377 (10,920–12,206) | 11,567 (11,488–12,864) |
| 20000 a second | processor time for a file, without reading it, ms |  |  | 4.66 (4.66–4.72) | 1.38 (1.37–1.45) | 1.45 (1.41–1.46) |
| 20000 a second | written to disk, times the files' size |  |  | 3.7 (3.6–3.8) | 6.5 (5.5–6.9) | 6.3 (5–6.6) |
| 20000 a second | sent over the link, likewise |  |  | 1.1 | 3 (2.5–3.1) | 2.8 (2.2–3) |
| 2000 a second | saved a second |  |  |  | 1,998 |  |
| 2000 a second | p50, ms |  |  |  | 20.7 (20.7–20.9) |  |
| 2000 a second | p99, ms |  |  |  | 26.2 (26.2–26.9) |  |
| 2000 a second | processor time for a file, without reading it, ms |  |  |  | 2.78 (2.76–2.91) |  |
| 2000 a second | written to disk, times the files' size |  |  |  | 7.1 |  |
| 2000 a second | sent over the link, likewise |  |  |  | 3.6 |  |

## shared-for-long

All mounts fill shared directories for 60 s. [Every run](shared-for-long.csv).

| case | figure | CephFS 16.2, again, busy host | 52d1e11, real packets, busy host | e7607eb, again | 3d35acd, again | ed7fcf8 |
|---|---|--:|--:|--:|--:|--:|
| 1000 a second | saved a second |  |  |  |  | 999 |
| 1000 a second | p50, ms |  |  |  |  | 25.6 (25.5–25.7) |
| 1000 a second | p99, ms |  |  |  |  | 32.1 (31.9–32.5) |
| 1000 a second | processor time for a file, without reading it, ms |  |  |  |  | 4.74 (4.59–4.92) |
| 1000 a second | written to disk, times the files' size |  |  |  |  | 7.9 (7.8–7.9) |
| 1000 a second | sent over the link, likewise |  |  |  |  | 3.7 |
| 10000 a second | saved a second | 517 | 7,913 | 5,754 | 9,994 (9,993–9,995) | 9,933 (9,848–9,985) |
| 10000 a second | p50, ms | 22,615 | 6,981 | 14,275 | 26.1 (24.9–26.5) | 52.5 (47.3–141) |
| 10000 a second | p99, ms | 62,291 | 13,408 | 27,352 | 58.2 (42.6–116) | 396 (105–950) |
| 10000 a second | processor time for a file, without reading it, ms |  |  | 3.15 | 1.79 (1.78–1.8) | 1.92 (1.91–1.93) |
| 10000 a second | written to disk, times the files' size |  |  | 2.7 | 7.4 | 7.6 |
| 10000 a second | sent over the link, likewise |  |  | 1.1 | 3.5 | 3.6 |

## one-site

Shared directories, through four mounts at the primary's site. [Every run](one-site.csv).

| case | figure | Gfarm 2.7.20 | e7607eb | a89569a | ee9fa95 |
|---|---|--:|--:|--:|--:|
| 2000 a second | p99, ms |  | 48 (48–54) |  | 19 (18–20) |
| 4000 a second | p99, ms |  | 70 (67–80) | 22 (21–23) | 21 |
| 6000 a second | p99, ms |  | 137 (105–152) | 33 (26–34) | 24 (24–26) |
| 8000 a second | p99, ms |  | 1,361 (1,269–1,571) | 47 (38–2,635) | 34 (28–42) |
| 10000 a second | p99, ms | 26,568 (25,199–27,111) | 2,864 (2,588–2,865) | 58 (49–2,410) | 41 (40–113) |
| 10000 a second | saved a second | 25 | 6,401 (6,390–6,742) |  | 9,977 (9,963–9,979) |
| 10000 a second | p50, ms | 11,606 (11,529–12,233) | 1,288 (1,161–1,323) |  | 19 (19–25) |
| 14000 a second | p99, ms |  | 4,144 (4,127–4,290) |  | 184 (175–300) |

## flat-out

Small files as fast as they are taken. [Every run](flat-out.csv).

| case | figure | Gfarm 2.7.20 | CephFS 16.2 | e7607eb | ee9fa95 | 837a0e0 | CephFS 16.2, again | 52d1e11, real packets |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 512 writers, one directory: primary's site | saved a second | 24 | 408 | 85 (84–87) | 2,714 (2,618–2,877) | 2,355 (2,334–2,403) | 639 (595–683) | 2,520 |
| 512 writers, one directory: other site | saved a second |  |  | 47 (46–47) | 2,648 (2,470–2,875) | 2,311 (2,199–2,419) |  |  |
| 64 writers publish in one directory | saved a second |  | 241 |  |  | 82 (79–82.6) |  |  |
| 512 writers at both sites, 64 shared directories | saved a second |  | 864 |  |  | 10,061 (9,954–10,082) |  |  |

## reread

One reader lists, examines and reads 2,000 small files that were saved elsewhere, twice. [Every run](reread.csv).

| case | figure | CephFS 16.2 | 837a0e0 | CephFS 16.2, again | 52d1e11, real packets |
|---|---|--:|--:|--:|--:|
| first, of 400: centre | files a second |  |  | 43 (42.7–43.3) | 357 |
| again, of 400: centre | files a second |  |  | 631 (607–655) | 1,788 |
| first: other site | files a second | 95 | 1,028 (1,011–1,050) |  |  |
| again: other site | files a second | 367 | 1,552 (1,486–1,762) |  |  |
| first: centre | files a second | 32 | 419 (411–424) |  |  |
| again: centre | files a second | 119 | 1,877 (1,785–2,040) |  |  |

## large-file

One file of 2 GiB, by dd, and appends to files of two sizes. [Every run](large-file.csv).

| case | figure | e7607eb | ee9fa95 | 3d35acd | 11341d5 | 8af64b3 | 3d35acd, again | ed7fcf8 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| written | MB/s |  |  | 859 (805–859) | 801 (748–802) | 688 (671–740) | 813 (780–820) | 839 (824–879) |
| read at the other site | MB/s |  |  | 1,758 (1,659–1,781) | 1,060 (1,023–1,103) | 1,575 (1,442–1,651) | 1,609 (1,605–1,656) | 1,956 (1,833–1,975) |
| written to the bare disk | MB/s |  |  |  |  | 2,089 (1,969–2,161) | 1,639 (1,605–2,285) | 1,639 (1,632–1,978) |
| append 4 KiB to 1 MiB | p50, ms | 22.8 (22.4–23.7) | 11.5 (11.3–12.1) |  |  | 12 (11.9–12.1) |  |  |
| append 4 KiB to 1024 MiB | p50, ms | 22.5 (22.5–23.8) | 11.4 (11.3–12) |  |  | 11.9 (11.6–12.1) |  |  |
| written over a link of 250 MB/s | MB/s | 241 (240–242) | 237 (236–238) |  |  | 240 (239–240) |  |  |

## programs

cp -a, tar, rsync -a, git clone, unzip, zarr and rm -rf on 200 files of 4 KiB in five directories, and python -m venv. [Every run](programs.csv).

| case | figure | 3d35acd | 63d8917 | CephFS |
|---|---|--:|--:|--:|
| cp: primary's site | ms a file | 37.6 (37.5–38.3) | 26.9 (26.7–27.9) | 3.53 |
| tar: primary's site | ms a file | 24.9 (24.9–25.7) | 26.1 (26.1–27.7) | 3.68 |
| rsync: primary's site | ms a file | 62.6 (62.6–66.1) | 68.1 (65.9–71) | 6.59 |
| git: primary's site | ms a file |  |  | 10.2 |
| unzip: primary's site | ms a file | 28.5 (28.4–29.4) | 29.6 (29.2–31.1) | 6.06 |
| zarr: primary's site | ms a file | 29.4 (29.3–30.8) | 31.4 (31.2–34.7) | 11.1 |
| publish: primary's site | ms a file | 35.2 (35.2–37) | 37.2 (36.5–37.7) | 23.1 |
| cp: other site | ms a file | 67.9 (67.2–68.1) | 27.2 (27.1–28.3) | 14.5 |
| tar: other site | ms a file | 45.1 (45–46.1) | 26.5 (26.4–27.9) | 14.1 |
| rsync: other site | ms a file | 112 (112–115) | 66.9 (65.3–69.9) | 35.2 |
| git: other site | ms a file |  |  | 32.7 |
| unzip: other site | ms a file | 49.2 (48.7–49.4) | 30 (29.8–31.5) | 16.5 |
| zarr: other site | ms a file | 49.1 (49–49.6) | 31.5 (31.4–34.8) | 31.2 |
| publish: other site | ms a file | 65.4 (64.1–65.8) | 37.3 (36.8–38.3) | 47.4 |
| cp: centre | ms a file |  | 49.4 (49.3–50.6) | 14.5 |
| tar: centre | ms a file |  | 48.5 (48.1–50.3) | 14.1 |
| rsync: centre | ms a file |  | 200 (198–202) | 34.9 |
| git: centre | ms a file |  |  | 32.4 |
| unzip: centre | ms a file |  | 72.7 (72.3–74.7) | 16.4 |
| zarr: centre | ms a file |  | 87.6 (85.8–88.4) | 30.7 |
| publish: centre | ms a file |  | 74.1 (72.5–74.6) | 47.6 |
| git, 600 files: primary's site | ms a file | 28 (27.6–28.1) | 28.9 (28.6–30.4) |  |
| git, 600 files: other site | ms a file | 48.9 (48.9–49.3) | 28.9 (28.8–30.7) |  |
| git, 600 files: centre | ms a file |  | 57.1 (56.4–58.2) |  |

## write-behind

Through mounts with --write-behind: the same programs, publishing by rename, and rm -rf of 16,000 files in 1,640 directories. [Every run](write-behind.csv).

| case | figure | 5d7a2b5 | afef76b | 8303d7e |
|---|---|--:|--:|--:|
| rsync: primary's site | ms a file |  | 26.3 (26.2–27.4) | 26.1 (25.8–26.2) |
| rsync: other site | ms a file |  | 26.2 (25.9–26.9) | 26 (25.7–26.2) |
| rsync: centre | ms a file |  | 45.4 (45.2–46.3) | 44.8 (44.8–45.1) |
| 64 writers publish in one directory: other site | files a second | 1,002 (996–1,031) | 1,005 (920–1,090) | 1,230 (1,194–1,241) |
| rm -rf of 8,000: other site | files a second |  | 1,970 (1,854–2,011) | 2,526 (2,413–2,789) |
| cp: primary's site | ms a file | 12.9 (12.8–13.6) |  |  |
| tar: primary's site | ms a file | 12.9 (12.8–13.6) |  |  |
| git: primary's site | ms a file | 18.2 (17.5–18.4) |  |  |
| publish: primary's site | ms a file | 13.3 (13.2–13.7) |  |  |
| 64 writers publish in one directory: primary's site | files a second | 974 (958–989) |  |  |
| rm -rf: primary's site | files a second | 2,194 (2,159–2,198) |  |  |
| cp: other site | ms a file | 12.3 (12.3–12.6) |  |  |
| tar: other site | ms a file | 12.7 (12.5–12.7) |  |  |
| git: other site | ms a file | 17.8 (17.6–18.5) |  |  |
| publish: other site | ms a file | 12.9 (12.8–12.9) |  |  |
| rm -rf: other site | files a second | 2,246 (2,088–2,279) |  |  |
| cp: centre | ms a file | 21.8 (21.5–21.9) |  |  |
| tar: centre | ms a file | 22.3 (22.1–22.5) |  |  |
| git: centre | ms a file | 36.4 (35.6–36.6) |  |  |
| publish: centre | ms a file | 22.4 (22.3–22.4) |  |  |
| 64 writers publish in one directory: centre | files a second | 962 (924–996) |  |  |
| rm -rf: centre | files a second | 2,053 (2,008–2,137) |  |  |

## tools

twinfs cp and rm of 100,000 files. Earlier builds also have cp -r, tar and rsync of 100 through a mount. [Every run](tools.csv).

| case | figure | e7607eb | ee9fa95 |
|---|---|--:|--:|
| cp: primary's site | ms a file | 39.9 (38.4–40.6) | 24.2 (24.1–24.4) |
| tar: primary's site | ms a file | 39.9 (38.1–40.2) | 26.4 (26–27.2) |
| rsync: primary's site | ms a file | 88.1 (88–89.1) | 64.4 (62.4–65) |
| twinfs cp -r | files a second | 11,299 (11,068–11,477) | 19,219 (19,105–19,323) |
| twinfs rm -r | files a second | 27,823 (27,733–27,830) | 30,996 (30,716–32,773) |

## metadata

The metadata servers alone, with nine reads in ten and no cache in the way. [Every run](metadata.csv).

| case | figure | e7607eb | ee9fa95 | 3d35acd | 6b4991f |
|---|---|--:|--:|--:|--:|
| all four servers | operations a second | 172,000 (160,000–173,000) | 399,000 (399,000–426,000) | 434,722 (434,369–465,873) | 388,204 (373,602–397,445) |
| the primary alone, on 8 cores | operations a second | 198,000 (188,000–209,000) | 310,000 (299,000–312,000) | 323,702 (322,711–339,711) | 301,376 (288,023–309,203) |

## recalls

Replacing a small file that 100 mounts at a centre have cached, and doing so while one of them is frozen. [Every run](recalls.csv).

| case | figure | 837a0e0 |
|---|---|--:|
| overwrite | p50, ms | 48.6 (48.2–51.1) |
| overwrite | longest, ms | 50.6 (49.3–52.6) |
| overwrite | recalls for each | 110 |
| rename | p50, ms | 39.3 (38.9–41.5) |
| rename | longest, ms | 40.6 (40.5–43.5) |
| rename | recalls for each | 101 |
| no mount frozen | first overwrite, ms | 48.9 (47.6–58.3) |
| no mount frozen | next overwrite, ms | 48.9 (46.8–53) |
| no mount frozen | bystander's p99, ms | 26.3 (23.9–36.6) |
| one mount frozen | first overwrite, ms | 819 (808–820) |
| one mount frozen | next overwrite, ms | 26.7 (25.6–29.1) |
| one mount frozen | bystander's p99, ms | 17 (15.5–20.4) |

## crowd

What 10,000 active clients, with 1,000 directories cached in each, cost the primary. [Every run](crowd.csv).

| case | figure | 837a0e0 | 1f6fb31 | 4ec2b65 | d0aeb5d, busy machine |
|---|---|--:|--:|--:|--:|
| no crowd | primary's cores | 0.08 (0.07–0.1) |  |  | 0.05 |
| no crowd | primary's memory, GiB | 0.05 |  |  | 0.075 (0.07–0.08) |
| no crowd | clients with leases | 1 |  |  | 1.5 (1–2) |
| no crowd | callbacks, millions | 0 |  |  | 0 |
| no crowd | longest write when the primary is killed, s | 1.82 (1.75–1.88) |  |  | 1.96 (1.76–2.15) |
| no crowd | calls that failed then |  |  |  | 0 |
| no crowd | failovers that followed | 1 |  |  | 1 |
| 2500 clients, on processors of their own | primary's cores |  |  |  | 0.64 |
| 2500 clients, on processors of their own | primary's memory, GiB |  |  |  | 1.3 |
| 2500 clients, on processors of their own | clients with leases |  |  |  | 850 |
| 2500 clients, on processors of their own | callbacks, millions |  |  |  | 1.1 |
| 2500 clients, on processors of their own | longest write when the primary is killed, s |  |  |  | 3.43 |
| 2500 clients, on processors of their own | calls that failed then |  |  |  | 0 |
| 2500 clients, on processors of their own | failovers that followed |  |  |  | 1 |
| 2500 clients, on processors of their own | wait for the caches to fill, s (45 at most) |  |  |  | 45.6 |
| 2500 clients, on processors of their own | failovers meanwhile |  |  |  | 2 |
| 10000 clients, on processors of their own | primary's cores |  |  | 4.77 (4.73–5.31) |  |
| 10000 clients, on processors of their own | primary's memory, GiB |  |  | 3.01 (2.91–3.15) |  |
| 10000 clients, on processors of their own | clients with leases |  |  | 10,001 |  |
| 10000 clients, on processors of their own | callbacks, millions |  |  | 14.5 (13.8–15.7) |  |
| 10000 clients, on processors of their own | wait for the caches to fill, s (45 at most) |  | 46.2 (45.8–46.5) | 45.9 (45.5–46.3) | 49.4 |
| 10000 clients, on processors of their own | failovers meanwhile |  | 8 (7–8) | 0 | 7 |
| 10000 clients, on the grid's processors | primary's cores | 3.92 (3.62–4.21) |  |  |  |
| 10000 clients, on the grid's processors | primary's memory, GiB | 2.25 (2.01–2.48) |  |  |  |
| 10000 clients, on the grid's processors | clients with leases | 0 |  |  |  |
| 10000 clients, on the grid's processors | callbacks, millions | 0 |  |  |  |
| 10000 clients, on the grid's processors | wait for the caches to fill, s (45 at most) | 45.3 (45.2–46) |  |  |  |
| 10000 clients, on the grid's processors | failovers meanwhile | 7 (6–7) |  |  |  |

## faults-under-load

A node or a site is killed while 10,000 small files a second are offered. [Every run](faults-under-load.csv).

| case | figure | ee9fa95 |
|---|---|--:|
| a store | longest save, ms | 134 (125–173) |
| a store | p99 from 10 s later, ms | 47 (35–110) |
| the primary | longest save, ms | 1,750 (1,722–1,815) |
| the primary | p99 from 10 s later, ms | 39 (35–71) |
| the primary's site | longest save, ms | 1,796 (1,761–1,856) |
| the primary's site | p99 from 10 s later, ms | 95 (84–106) |

## site-dies-under-load

Either site's servers are killed while both sites save 10,000 small files a second, each mount in its own directories. Every file is read back, and a call that fails ends the run. [Every run](site-dies-under-load.csv).

| case | figure | 6b4991f | ed7fcf8 |
|---|---|--:|--:|
| primary's site | longest open to close, ms | 1,830 | 1,790 (1,760–1,800) |
| primary's site | p99 before: the dead site's mounts, ms | 30 | 30 (28–33) |
| primary's site | p99 from 10 s later: the dead site's mounts, ms | 18,435 | 27 (25–29) |
| primary's site | p99 before: the other mounts, ms | 30 | 33 (28–36) |
| primary's site | p99 from 10 s later: the other mounts, ms | 18,189 | 17 (14–18) |
| other site | longest open to close, ms | 1,680 | 1,630 (1,580–1,670) |
| other site | p99 before: the dead site's mounts, ms | 25 | 31 (26–32) |
| other site | p99 from 10 s later: the dead site's mounts, ms | 26 | 36 (33–36) |
| other site | p99 before: the other mounts, ms | 25 | 30 (25–30) |
| other site | p99 from 10 s later: the other mounts, ms | 15 | 16 (16–17) |

## site-outage

The primary's site dies and returns, while one program at the other saves and syncs small files, and another reads. [Every run](site-outage.csv).

| case | figure | 68577f8, busy machine |
|---|---|--:|
| the primary's site dies | longest save, s | 1.76 (1.75–1.76) |
| the primary's site dies | longest read, s | 0.47 (0.4–0.52) |

## hung-disks

A node's disk hangs for 15 s while its process answers. One program saves and syncs files of 160 KiB, and another reads. [Every run](hung-disks.csv).

| case | figure | 68577f8, busy machine |
|---|---|--:|
| a store | longest save, s | 6.52 (6.47–6.54) |
| a store | longest read, s | 0.02 (0.01–0.03) |
| a follower | longest save, s | 1.89 (1.84–1.99) |
| a follower | longest read, s | 0.05 (0.04–0.12) |
| the primary | longest save, s | 2.23 (2.16–2.23) |
| the primary | longest read, s | 0.47 (0.47–0.48) |

## storm

64 writers offer the link far more than it can carry, while a bystander saves 100 small files a second. [Every run](storm.csv).

| case | figure | de9e172 | 3d35acd | 6b4991f | 52d1e11 |
|---|---|--:|--:|--:|--:|
| 2000 Mbit/s, 0.1% loss, paced | file data, % of the link | 86 (84.6–87) | 88.4 (85.5–90) | 88.7 (85.8–89.4) | 84.3 (83.5–89.5) |
| 2000 Mbit/s, 0.1% loss, paced | bystander p99, ms | 25 (25–30) | 27.7 (26–30.4) | 31 (28.3–31.7) | 31.1 (28.4–31.3) |
| 2000 Mbit/s, 0% loss, paced, for 20 s | file data, % of the link |  | 95.5 |  | 96.9 |
| 2000 Mbit/s, 0% loss, paced, for 20 s | bystander p99, ms |  | 24.8 |  | 22.4 |
| 2000 Mbit/s, 0% loss, paced | file data, % of the link | 96 | 96.1 (95.9–96.4) | 96.3 (95.9–96.5) |  |
| 2000 Mbit/s, 0% loss, paced | bystander p99, ms | 21 | 20.1 (20–20.3) | 26 (25.5–26.1) |  |
| 500 Mbit/s, 0% loss, paced | file data, % of the link | 97 |  |  |  |
| 500 Mbit/s, 0% loss, paced | bystander p99, ms | 19 (18–19) |  |  |  |
| 500 Mbit/s, 0% loss, unpaced | file data, % of the link | 97 |  |  |  |
| 500 Mbit/s, 0% loss, unpaced | bystander p99, ms | 50 (50–53) |  |  |  |
| 500 Mbit/s, 0.1% loss, paced | file data, % of the link | 94 |  |  |  |
| 500 Mbit/s, 0.1% loss, paced | bystander p99, ms | 33 (32–33) |  |  |  |
| 500 Mbit/s, 0.1% loss, unpaced | file data, % of the link | 97 |  |  |  |
| 500 Mbit/s, 0.1% loss, unpaced | bystander p99, ms | 55 (53–55) |  |  |  |
| 2000 Mbit/s, 0% loss, unpaced | file data, % of the link | 97 (97–98) |  |  |  |
| 2000 Mbit/s, 0% loss, unpaced | bystander p99, ms | 52 |  |  |  |
| 2000 Mbit/s, 0.1% loss, unpaced | file data, % of the link | 96 (92–96) |  |  |  |
| 2000 Mbit/s, 0.1% loss, unpaced | bystander p99, ms | 55 (55–56) |  |  |  |
| the writers' site is destroyed | files confirmed | 25 (21–27) |  |  |  |
| 2 streams beside 64 | rivals' share until the limit, % | 53 |  |  |  |

## catch-up

A site returns, and is sent the files that were saved while it was away. [Every run](catch-up.csv).

| case | figure | de9e172 | 3d35acd | 52d1e11 |
|---|---|--:|--:|--:|
| 100,000 files of 4 KiB, 2000 Mbit/s | files a second |  | 38,752 (37,889–38,953) | 42,970 (41,235–44,853) |
| 100,000 files of 4 KiB, 2000 Mbit/s | link, % of the link |  | 69 (68–70) | 78 (74–81) |
| files of 128 KiB under live saves, 2000 Mbit/s | all file data, % of the link | 95 (94–96) | 93.8 (92.8–95.3) | 91.1 (90.6–94.2) |
| files of 128 KiB under live saves, 2000 Mbit/s | quiet p99, ms |  | 33.1 (33.1–33.4) | 48 (47.2–49.2) |
| files of 128 KiB under live saves, 2000 Mbit/s | live p99, ms |  | 39.3 (38.8–39.4) | 59.2 (59–60) |
| files of 128 KiB under live saves, 2000 Mbit/s | live p99, times the quiet one | 1.3 (1.15–1.46) |  |  |
| a million files of 4 KiB, 2000 Mbit/s | files a second | 45,378 (44,653–45,608) |  |  |
| a million files of 4 KiB, 2000 Mbit/s | link, % of the link | 81 (80–82) |  |  |
| files of 128 KiB, 2000 Mbit/s | all file data, % of the link | 94 |  |  |
| files of 128 KiB under live saves, 500 Mbit/s | all file data, % of the link | 92 (92–94) |  |  |
| files of 128 KiB under live saves, 500 Mbit/s | live p99, times the quiet one | 1.08 (1.07–1.12) |  |  |

## isolation

One user's saves, on a quiet grid and then while another does her worst. [Every run](isolation.csv).

| case | figure | before 1bf5285 | before 1bf5285 with leases |
|---|---|--:|--:|
| attributes: 4 KiB, mount | quiet p99, ms | 38 | 28 (27–31) |
| attributes: 4 KiB, mount | loaded p99, ms | 76 | 30 (30–39) |
| attributes: 512 KiB, mount | quiet p99, ms | 62 | 47 (47–54) |
| attributes: 512 KiB, mount | loaded p99, ms | 136 | 50 (50–63) |
| attributes: 4 KiB, gateway | quiet p99, ms | 27 | 17 (16–18) |
| attributes: 4 KiB, gateway | loaded p99, ms | 49 | 19 (18–26) |
| refused: 4 KiB, mount | quiet p99, ms | 32 |  |
| refused: 4 KiB, mount | loaded p99, ms | 38 |  |
| refused: 512 KiB, mount | quiet p99, ms | 56 |  |
| refused: 512 KiB, mount | loaded p99, ms | 59 |  |
| refused: 4 KiB, gateway | quiet p99, ms | 20 |  |
| refused: 4 KiB, gateway | loaded p99, ms | 23 |  |
| scattered: 4 KiB, mount | quiet p99, ms | 60 |  |
| scattered: 4 KiB, mount | loaded p99, ms | 74 |  |
| scattered: 512 KiB, mount | quiet p99, ms | 101 |  |
| scattered: 512 KiB, mount | loaded p99, ms | 105 |  |
| scattered: 4 KiB, gateway | quiet p99, ms | 37 |  |
| scattered: 4 KiB, gateway | loaded p99, ms | 48 |  |
| renames: 4 KiB, mount | quiet p99, ms | 29 |  |
| renames: 4 KiB, mount | loaded p99, ms | 38 |  |
| renames: 512 KiB, mount | quiet p99, ms | 47 |  |
| renames: 512 KiB, mount | loaded p99, ms | 56 |  |
| renames: 4 KiB, gateway | quiet p99, ms | 18 |  |
| renames: 4 KiB, gateway | loaded p99, ms | 24 |  |
| wide-large: 4 KiB, mount | quiet p99, ms | 30 |  |
| wide-large: 4 KiB, mount | loaded p99, ms | 48 |  |
| wide-large: 512 KiB, mount | quiet p99, ms | 51 |  |
| wide-large: 512 KiB, mount | loaded p99, ms | 75 |  |
| wide-large: 4 KiB, gateway | quiet p99, ms | 20 |  |
| wide-large: 4 KiB, gateway | loaded p99, ms | 24 |  |
| wide-many: 4 KiB, mount | quiet p99, ms | 29 |  |
| wide-many: 4 KiB, mount | loaded p99, ms | 56 |  |
| wide-many: 512 KiB, mount | quiet p99, ms | 51 |  |
| wide-many: 512 KiB, mount | loaded p99, ms | 83 |  |
| wide-many: 4 KiB, gateway | quiet p99, ms | 18 |  |
| wide-many: 4 KiB, gateway | loaded p99, ms | 24 |  |
| gateway: 4 KiB, mount | quiet p99, ms | 28 |  |
| gateway: 4 KiB, mount | loaded p99, ms | 32 |  |
| gateway: 512 KiB, mount | quiet p99, ms | 47 |  |
| gateway: 512 KiB, mount | loaded p99, ms | 56 |  |
| gateway: 4 KiB, gateway | quiet p99, ms | 18 |  |
| gateway: 4 KiB, gateway | loaded p99, ms | 21 |  |
| uncommitted: 4 KiB, mount | quiet p99, ms | 30 |  |
| uncommitted: 4 KiB, mount | loaded p99, ms | 49 |  |
| uncommitted: 512 KiB, mount | quiet p99, ms | 52 |  |
| uncommitted: 512 KiB, mount | loaded p99, ms | 84 |  |
| uncommitted: 4 KiB, gateway | quiet p99, ms | 18 |  |
| uncommitted: 4 KiB, gateway | loaded p99, ms | 32 |  |
| held: 4 KiB, mount | quiet p99, ms | 39 |  |
| held: 4 KiB, mount | loaded p99, ms | 36 |  |
| held: 512 KiB, mount | quiet p99, ms | 65 |  |
| held: 512 KiB, mount | loaded p99, ms | 78 |  |
| held: 4 KiB, gateway | quiet p99, ms | 27 |  |
| held: 4 KiB, gateway | loaded p99, ms | 23 |  |
| pieces: 4 KiB, mount | quiet p99, ms | 30 |  |
| pieces: 4 KiB, mount | loaded p99, ms | 46 |  |
| pieces: 512 KiB, mount | quiet p99, ms | 51 |  |
| pieces: 512 KiB, mount | loaded p99, ms | 73 |  |
| pieces: 4 KiB, gateway | quiet p99, ms | 19 |  |
| pieces: 4 KiB, gateway | loaded p99, ms | 30 |  |
| waiting: 4 KiB, mount | quiet p99, ms | 28 |  |
| waiting: 4 KiB, mount | loaded p99, ms | 50 |  |
| waiting: 512 KiB, mount | quiet p99, ms | 48 |  |
| waiting: 512 KiB, mount | loaded p99, ms | 77 |  |
| waiting: 4 KiB, gateway | quiet p99, ms | 18 |  |
| waiting: 4 KiB, gateway | loaded p99, ms | 31 |  |

## catch-up-cost

What a site's return costs after 100,000 files were overwritten, by its path and the size of the namespace. [Every run](catch-up-cost.csv).

| case | figure | 6a183da, busy machine |
|---|---|--:|
| CatchUp/journal/200000 | all-at-both-sites-s | 7.62 |
| CatchUp/journal/200000 | bytes-sent | 269,987,505 |
| CatchUp/journal/200000 | keys-read | 4,473,752 |
| CatchUp/journal/200000 | two-site-s | 1.86 |
| CatchUp/journal/10000000 | all-at-both-sites-s | 6.7 |
| CatchUp/journal/10000000 | bytes-sent | 271,227,070 |
| CatchUp/journal/10000000 | keys-read | 4,484,911 |
| CatchUp/journal/10000000 | two-site-s | 1.33 |
| CatchUp/index/200000 | all-at-both-sites-s | 7.08 |
| CatchUp/index/200000 | bytes-sent | 116,825,214 |
| CatchUp/index/200000 | keys-read | 5,573,509 |
| CatchUp/index/200000 | two-site-s | 1.39 |
| CatchUp/index/10000000 | all-at-both-sites-s | 6.86 |
| CatchUp/index/10000000 | bytes-sent | 118,001,626 |
| CatchUp/index/10000000 | keys-read | 5,214,057 |
| CatchUp/index/10000000 | two-site-s | 1.09 |
