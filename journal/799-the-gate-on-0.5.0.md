# 799. The gate on 0.5.0, and what is left

*2027-01-10.*

## The gate

`.ci/hunt` found nothing on c5d9d56f, in nine minutes of new work on eight shared cores. `.ci/run` then ran whole on 60ddbcd3, in 53 minutes: 5,004 jobs passed, and one failed.

`TestA27...` counts on a WebDAV `COPY` of 1,200 files taking six seconds, and [64 at once](741-walks-and-many-paths.md) made it end before its token did.

| option | |
|---|---|
| A tree eight times as large | The copy would then have eight times as much to remove before its token ends. Nobody had tried that, and there was no time to |
| **Copy eight at once again** | Chosen. The test is unchanged, and [the patch](patches/741-wider-webdav-copies.patch) keeps a gain of nearly four times |

The only other change of code since that run is the line that mends [the primary's leak](bugs/X5012-moulds-keep-whole-records.md). It costs nothing that shows: on idle cores the primary alone made 63,500, 67,700 and 71,200 saves a second, against 59,100, 62,000 and 71,100, in turn.
The benchmarks in the manual are from before both changes.

## After those two changes

| on ffa470bf, whose code is the release's | result |
|---|---|
| the gate's 32 seeds | none failed |
| 1,077 jobs of the metadata servers, the gateways and saves, with `TestA27...` | one failed: the browser's, below |
| [the check of the promises](770-checking-the-promises-of-0.5.0.md), two seeds, at loads of up to 230 | clean, in 142,235 calls; 100 of 100 spoilt records caught |
| the audit's load, seed 10 | 127,278 calls. **It reported one violation,** below |
| the earlier audit with slow stores; the cases and regressions | clean |
| 143 finds that are not open bugs, and Y6 at its larger size | all right. Y24 could not be set up in that run, and passed when it ran alone |

- **The audit's violation is its own.** `twinfs write-behind on` said "no space left" while the metadata disks were full, as PR32 promises. But `test/audit/load.py` records every failure of that command as `FAILED`. That is not mended.
- **`TestAResearcherInABrowser` failed once,** having passed in the whole run: its last click started no download. It clicks at a place that it has just measured, straight after a change of the window's size.
  Repeating those steps lost one click in 175, and the button had then moved by 96 pixels. With a picture taken first it lost none in 82, which is too few to tell. The test is unchanged, so it can fail the gate now and then.

## The read that waits in a switchover

Each cell is 90 switchovers, on ten labs at once on 32 cores, in turn with the build that lacks the change. It counts the reads of [over 2 s](bugs/X5001-a-read-waits-two-seconds-in-a-switchover.md).

| guess | without | with |
|---|--:|--:|
| A client answers only its newest question, and so forgets the old primary's: [answer each server](patches/799-a-question-for-each-server.patch) | 10 | 14 |
| Nobody will answer the old primary: [send its askers on](patches/799-askers-leave-a-former-primary.patch) | 14 | **0** |

The second is the cure. It stays a patch, since it came after the gate's run, has no test, and may add half a second to such a read when the primary is cut off. The bug costs only time.

## What is left, likeliest gain first

1. That patch, with a test that forces it.
2. [A starved machine of stores at a lone site](bugs/X5013-a-lone-site-waits-for-a-starved-machine.md), which is why [the failures at 1,005 nodes](712-the-three-failures-on-0.5.0.md) met the target of 5 s in only one run of three.
3. What is [slower than in 0.4.0](780-the-speed-of-0.5.0.md#what-the-runs-say): erratic saves of 27 MiB with default TCP, and the p99 in shared directories. Neither has a profile.
4. [A crowd's file is fetched twice](bugs/X5011-a-crowds-file-is-fetched-twice.md) by a centre's relays.
5. The sequencer, which stops small saves at [a third of the target](713-where-the-time-goes-in-0.5.0.md#what-stands-in-the-way). Flat out on one machine, 0.5.0 saves no more small files than 0.4.0.
6. Not built: lanes for the journal, and queued direct reads on a mount that can write. Not timed: `du --by-age` beyond 300,000 files.
7. Only read, and not tried, by someone other than their authors: a lone site's second hop, and an upload's first 4 MiB on one connection. Nobody else has read `--any-order`, the fixes of X5000 and X5090 to X5092, or the tests that [760](760-upgrading-to-0.5.0.md) changed.
