# 399. Tests that asked for too little

*2027-01-09.*

**Problem.** A review of 0.2.0 to 0.3.0 listed 37 tests, judges and CI settings that had come to ask for less. Several demanded a wrong answer, so a fix would have failed them, and their bugs had left the known issues. Six known issues had no test.

**Rule.** The test that runs in CI accepts every right answer, and keeps its other checks. Where the bug remains, a marked test beside it accepts only the right answer, and the README lists it.
Putting the strict tests back unmarked would have failed CI, some of them only now and then. Someone who wrote none of the code did this, and saw each new marked test fail for its stated reason. **No bug was fixed.**

## Tests that demanded a wrong answer

| | test | verdict |
|---|---|---|
| T1 | X190, a rename in a cut | Accepts `EROFS`. A marked test demands it |
| T2 | X1086, two locks on a moved directory | A marked test demands the refusal |
| T3 | X526, `sendfile` | Accepts both. A marked test demands the append |
| T4 | X1040, a FIFO's stand-in | `fstat` is right or refused. A marked test demands the right kind from `statx` |
| T5 | X30, pinned pages | The same pages may be lost, and none must be. A marked test allows no loss, and fails 8 of 40 cases |
| T6 | X1284, an unlock and other files | Accepts both. No promise covers another file's unsaved bytes |
| T7 | X1305, `chmod` beside a `PUT` | Demands the refusal again. X3394 fixed it for mounts |
| T8 | X1260, a dead client's move | Either order is right. It now demands only that the move holds off no unrelated directory |
| T9 | X860, a refused retry | Stays. The writer cannot tell this from a site's death, where the plain refusal is promised |
| T10 | X402, a full site and an open file | Demands only that the file stays while there is room. O9's test demands that room is freed |
| T11 | X1470, `rclone move` | The files are there, or can be restored |
| T12 | X114, X1085, X1102 | The first two accept a refusal. X1102's `rm` is an ordinary one on a healed grid, and must succeed. At a site that is short of room the file is lost: **X3550** |
| T16 | mappings on two machines | No longer demands that a store is unseen. `TestZ2...` runs SQLite itself |

T13 to T15 had become the tests of Z3 to Z5. T17's test accepts the whole file, and a stricter form passed on Linux 7.3; it was not kept, as older kernels were not tried. T18 stays.

## Eased limits and judges

| | what | verdict |
|---|---|---|
| T19 | X1682: a quarter of reads might give `EINTR` | Now also at most 500 in all. A share of 0.03% cannot hold: on a busy machine it was up to 3%, since few reads are made. Marked tests allow none: **X3551** |
| T20 | X1098: a read had to give `EIO` | Accepts the whole log. A marked test demands it: **X3552** |
| T21 | X1761: half a record | Accepts a whole record with success, and none or half with the refusal |
| T22 | a holder is no longer cut off | The old tests were wrong to cut off a slow mount, which lost answered changes. But one user can now keep others out: **X3553** |
| T23 | `disaster` promotes | The old fault was wrong if the witness restarted: `TestX1770AStale...` shows the loss. If it did not, that is **X3554** |
| T24 | `withoutReadingOn` | Stays. Each call's bytes are of one save, and a local file also changes between two reads. The audit is the stricter, and was not eased to agree |
| T25 | a restore took newer names | Already put back: the audit demands every name |
| T26 | W1 and W2 | The checker is strict, and the list's rows now say so |
| T27 | reads of a snapshot that is being deleted | `ENOENT` is right for a path through the deleted name. The audit no longer lets a mount's listing just end, and a new test demands `ESTALE` or the whole listing inside |
| T28 | the audit's `finish-upgrade --force` | **Not put back.** The lab's console is part of `twinfs up`, and cannot be replaced under a running grid. Only `TestX3476...` finishes without force, after a full stop |
| T29 | `meta-limps` | Rightly timed: longer stops are another fault. That now has a test: **X3555** |
| T30 | `figures crowd` | A measurement. [217](217-load-never-moves-the-lease.md) has the worse figure too |
| T31 | the costs of a save | They guard only speed, and stay |
| T32 | no background timer | The wide job and the full spool run both ways. The tests of moves and top-ups are of an upload that is still unsaved, and stay |

## Less load, or not run

| | what | verdict |
|---|---|---|
| T33, T34 | O14 and O15 have idle cores, and no step is crowded | A chance load would fail CI now and then. A marked test starves the servers by a set amount more, and fails: **X3556**. O15 has no such test |
| T35 | the open bugs' tests | CI runs them again, for 150 s in all. The 30 minutes only end a hang |
| T36 | two million checks of freshness | **Not run again.** It takes about 50 minutes, and X3551 can still end it |
| T37 | the audit's failure on the release | It was Y21, which is fixed and has a test |

## The six issues with no test

None had been fixed. They are now X3556, X3558, X3559, X3551, X3555 and X1745. X3555's test showed the wait but no flag, and X1745's shows a likely cause in a model.
