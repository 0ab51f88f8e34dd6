# 602. The gate, and what is left before 0.5.0

*2027-01-10.*

## The gate

CI refused 8c14c4fe for one job of 4,835 ([X4870](bugs/X4870-a-late-server-is-taken-for-a-silent-one.md)). Like the failure before it, that was a command which gave a server too little time.

| search for more | jobs or runs | found |
|---|--:|---|
| `.ci/hunt` on 8c14c4fe, whose eight cores two other searches shared | | no loss or wrong answer; [five findings](../.ci/findings) |
| long tests at random, one for each core, twice | 316; 2,218 | [X4801](bugs/X4801-a-mended-store-stays-marked.md). Three others failed, as listed below |
| [late connections and short freezes](660-forcing-races-in-the-tests.md) | 792 | nothing new, though it brings back both earlier failures |
| the whole gate, on 22fac3f8 | 4,928 | [X4872](bugs/X4872-a-test-counts-on-eight-timed-uploads.md), in a test that was new that day |

These three failed once each, on c2a3ceb3, at loads of about 250 on eight cores. None was traced, and each passed in the whole run:

- `TestO14OneFailoverUnderACrowdCausesNoOther` found no primary to kill.
- `TestO15AJobThatStartsOnBusyMetadataServersIsOnlySlow` had 932 of 1,000 first reads fail, with no metadata server in reach.
- `TestAMountForgetsIdleFilesAndKeepsThoseInUse` had its 5,000 saves stopped by the minute that a command is allowed.

Overload was a poor search: it ran few jobs, and most of its failures seem to have been its own. Forcing one kind of delay was better. X4872 had been foreseen by reading, and then passed 48 starved runs, but none of those had the race detector.
**So run a new test many times in each mode that the gate has.** `.ci/check` runs it ten times plainly, and only once under the detector. It was run for no step, for want of cores.

The whole run took 55 minutes, of which about five waited for the test that hung.

## Decisions

- **Three gains that weakened a promise** were [mended or undone](650-three-promises-restored.md). The rows for publishing, deleting and SQLite are missed again because of that.
- **`--kernel-cache` stays,** though a name can be old for 0.3 s after a machine wakes from suspension. The kernel's time-outs do not see that pause, much as no clock sees [X4110](bugs/X4110-a-paused-client-gives-old-answers.md)'s.
  The aim was no wrong name through any pause, so by a strict reading it should be a patch. Holding off suspension while anything is lent would close the gap, and was not built.
- **A container that is shown only part of the grid** needs `--trust-containers`, since its commands could reach the rest ([671](671-breaking-relays-containers-and-atimes.md)).
- Of the known losses, ways in and wrong answers, X3623, X3761 and X3793 have had no attempt. Each needs a theft, an account that is gone, or several faults.

## What is left, likeliest gain first

1. **The grid is [slower at 1,005 nodes](681-three-failures-before-0.5.0.md) than 0.3.0 was,** on other hosts. Run 0.4.0 and this build on the same ones. X4933 and X4934 are from there.
2. [X4930](bugs/X4930-a-long-queue-wastes-every-run-ahead.md) has since been [cured](720-running-ahead-near-the-head.md).
3. X4481 and X4802 have no test that forces them, nor do X4930 to X4934.
4. Nobody but their authors has read the fixes of X4872, X4910, X4880 to X4882 or X4895, or these changed tests: the races of crowds that count early look-ups, and the stories of hand-overs.
   Large repeats, first hops and lock summonses have not run beside 0.4.0. The simulation reaches neither a lapsed place in a lock's queue nor `twinfs cp` through a mount.
5. The check of this round's promises by someone new, a store's refill, an hour's soak, the timing of each way in, and the comparison with 0.4.0 and CephFS. The README and the benchmarks still lead with older releases' figures.
