# 433. Checking the last tests that changed

*2027-01-09.* As in [423](423-checking-the-next-tests-that-changed.md), someone who wrote none of the changes read each one to an existing test, judge or script of `.ci`, from 8587aaa8 to 2d9e00b0.
Not every new test was read. Verdicts are by reading, except where a run is named. No limit, seed or workload of a fault test was eased.

## Weaker, and left

| change | was the old one wrong? |
|---|---|
| `TestX3940...` renames before the colleague's deletion, and no longer after it (cc5de467) | **No.** That order is refused again, since the code that let it pass rolled back the wrong directory (X4140). It is part of X4070, which is listed. X4070's marked test has the same order, but a directory from elsewhere |
| `gridtest.Start` repeats a handover up to eight times (c668a340) | Yes. It is set-up, and no document says which server a stopping primary hands over to. It still demands the same primary. The simulation checks that the neighbour comes first after a kill |
| The scripts of X3925, X3927, X3929, X3941 and X4001 gave way to unit tests | No. Those check the causes, but without a centre, `tar`, release 0.3.0's disks or a mount. X3927 is `TestX3765...`, and X3941 is `TestX3925...` |
| X3928's script copied the deleted directory, and its test restores it | No. Both rest on one verdict about the journal, but the copy is no longer tried |

## Another contract, checked as closely

- **A file that is held open** must give a reader its bytes, where it had to be empty (6f1e1404). The old test demanded the loss that X3396 mended.
  The new one allows empty reads first, which it need not: 12 of 12 first reads had the bytes. `TestX3396...` allows none.
- **A snapshot's diff** must also list the kept names of a file that has a new path (X3765). The model still compares exactly.

## As strict, or stricter

- **X162's waiter** runs before the other bugs' tests, and not beside them (d9a6c837). Its body and limits are unchanged, and it still runs once.
- **The test of a store's shares** (`TestOnePersonsGrowingUploads...`) no longer runs beside its package's others. Another reader found it as strict: `alone` only leaves out `t.Parallel`, its sizes, limits and four assertions are unchanged, and the other tests never shared its stores.
- **The simulation's judge** excuses fewer slow saves (ec060001). X210 has one more case, and the table of releases one more check.
- **KJ5 and X3957** keep their delays, limits and assertions. The new start of stores does nothing to one that runs.
- **X3706, X3707, X3765, X3790, X3957, X3959 and X4041** are no longer marked. What is left of four of them is marked as X4060, X4061, X4080 and X4081.
- **X3704's marked test** shows a narrower case. `TestX3913...` demands the old one.
- **X3511, X3870 and X4122** share their bodies with new tests, and keep their values. Fakes gained methods, and one call an argument.
- **`.ci/run`** makes room and reports more. **`.ci/lint`** passes over the release that is `HEAD`, so it still takes 0.3.0 for the last.

## The scripts that went

Each has a Go test in its place. Twenty-one were run once more, unchanged but for X3929's way to find release 0.3.0, and passed:
X3913, X3914, X3925 to X3931, X3940, X3941, X4001, X4021 to X4024, X4040, X4043 to X4045, and X4140.
X4020's was stopped after 85 s on a crowded machine, and X4042's could not build its program. X4000's and X4124's were not run.
