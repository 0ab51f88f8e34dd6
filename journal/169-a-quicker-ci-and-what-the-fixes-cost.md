# 169. An attempt at a quicker CI, and what ending the known bugs cost

*2027-01-08.*

## CI

**Problem.** `.ci/run` took 1,787 s on 32 cores, in steps that ran one after another. The guess was that the time went on grids that wait, so that overlapping the steps would halve it.

**Tried.** One limit on the grids of all packages (`test/gridtest/slots.go`), so that steps can overlap: 28 on 32 cores, and a grid under the race detector counts twice.

- The guess was mostly wrong. A grid under load uses about a core, so the long tests are bound by processors, at a load average of 100 to 250.
- The bugs' whole-grid tests ran beside other steps for one run. `TestO15...MetadataServers...`, which starves its servers by a set amount, failed at a load of 400. They run last again, alone.
- Sharing grids between tests was not built. A grid starts in two or three seconds of a test's fourteen, and the gain did not seem worth editing hundreds of tests.

**Outcome.** The run took 1,955 s, with a few grids of other work beside it, so it is no quicker than before. The goal of 15 minutes is missed. The run now also has the README's `go test ./...` (256 s) and the linters, and no longer the open bugs' tests (150 s).
The next gain is in moving tests that wait out time-outs into virtual time: `internal/client/files` alone takes 577 s under the race detector.

## Speed

Release 0.2.0 and 4b42f5ae ran in turn on an idle machine of 32 cores, three times each, on `twinfs up --mounts 3 --centres 1`. The load came from the programs from which `twinfs-test figures` was derived. Medians, with the range.

| | 0.2.0 | 4b42f5ae |
|---|--:|--:|
| 1,024 writers, files a second: own directories | 9,138 (9,098–9,405) | 9,192 (9,169–9,252) |
| ... shared directories | 3,960 (3,938–4,007) | 4,499 (3,993–4,582) |
| trips for a small file at a centre | 2.39 (2.36–2.48) | 2.39 (2.34–2.40) |
| ... 256 KiB | 4.92 (4.82–5.08) | 4.84 (4.84–4.90) |
| ... 2 MiB | 6.97 (6.82–8.00) | 6.91 (6.87–7.09) |
| trips a file there: `cp -a` | 7.22 (7.17–7.33) | 7.19 (7.16–7.30) |
| ... `rsync -a` | 24.0 (23.9–24.1) | 24.1 (23.9–24.1) |
| one stream there, MB/s: written | 577 (213–598) | 579 (571–596) |
| ... first read | 617 (607–741) | 690 (579–817) |
| ... again, 4 KiB at a time | 68 (47–91) | 86 (45–90) |

So the fixes cost nothing that these can show. They were not timed one by one.

b05fe3bb, which read through the page cache, ran likewise on a busier host. It read again at 605 MB/s (558–647) against 42 (13–44), but re-read small files more slowly in two pairs of three: 908 a second (763–1,005) against 1,047 (530–1,250).
[It gave wrong answers](176-reads-bypass-the-page-cache-again.md), and was undone.
