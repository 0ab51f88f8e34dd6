# 442. A check of changed tests

Every change to an existing test from 69e94d9c to bef920e9 was read by someone who had not written it. The questions were whether the old test was wrong, and whether the new one is as strict.
Two changes fail, one failed and was mended, and one passes with a reservation. Nothing in `.ci` or `test/gridtest` changed, and no seed or workload was reduced.

## Not as strict

**`TestX4020X4021...` (d75e9126, [X4260](bugs/X4260-a-test-times-a-deep-salvage.md)).** The assertions are the same, but the salvage's limit grows from one minute to as much as sixteen.
The minute is no promise. But the old test demanded no wrong answer, and failed only under injected stalls. A salvage that became ten times slower would now pass. The whole test took 15 to 23 s in three runs on four cores.

**`TestFlaggedReadsDoNotGoBackwards...` (162590e2, [X4261](bugs/X4261-a-test-races-a-servers-restart.md)).** The old test was wrong: readers wait only 4 s, and no restart is promised to be that quick.
The new one forgives a backward read from 3 s on, and tries again up to three times. An ordinary restart measured 2.63 to 2.68 s in three runs, so little load is needed to pass 3 s.
A bug that always shows is still caught. One that shows now and then, between 3 and 4 s, is retried until it passes. A test as strict would forgive only what comes after the readers' whole wait.

Neither old test had failed in CI. The advice is to undo both changes; this check did not do so. Afterwards the first was undone, and the second now forgives only what comes after the whole 4 s.

**`TestX4001...`, replaced by `TestX4222...` (d6f9cfd8).** The limit of 511 rightly went with its fix. But two checks that still hold went too: that a longer list is refused, and that the longest is read back from disk.
With `MaxEntries` at 1,000 the package's tests passed. 2ab1a6c2 puts both back, and that change of the limit now fails.

## Sound, with a reservation

**`TestOpenFilesOutliveARestart...` (ba828b23, [X4200](bugs/X4200-a-test-races-a-restart.md)).** The old test was wrong, and failed in CI: it forbade an `EROFS` that a client must give.
The new one allows only that error, and only after 5 s, which is the client's 7 s less 2 s of backdating. A second open file must be saved in every case.
It no longer notices a restart that takes between 5 s and a minute. No promise bounds that, and the test's clocks are wrong by hours.

## Sound

| test | why |
|---|---|
| `TestKL39WrongClocksDoNotEmptyTheTrash` | The safety net may keep what is due. A probe showed each deleted file charged at once, so the wait is not empty. The kept file must now also be charged to its project |
| `TestSnapshotsStayAsTheyWereTaken` | The old model fails all five new seeds, on modes that docs/snapshots.md says are narrowed. The new one accepts one further mode. A restore that narrows too much fails four of the five |
| `TestX4112...` | It gains an upload, and keeps its limit. With X4112's fix alone taken out it still failed, in one run |
| `TestX4161...` | It is expected to fail again, with the same assertions, since its fix caused a loss and was undone. The README lists it |
| `TestX4122...`, `TestX4124...`, `TestX3303...` | Their helpers were divided. The values are the same |
| `TestX4081...`, `TestX3823...` | They are no longer expected to fail |
| `TestX4210...` | It gains a link, which must not be confirmed |

The last four rows were only read. All other changes add tests or helpers.

The checker wrote two changes, which nobody else has read: 2ab1a6c2, which only adds assertions, and 66c621d0, which moves the helper `sealed` unchanged.

## A second check

Someone who wrote none of these changes read them at e2dea486, and ran none of them.

**`TestFlaggedReadsDoNotGoBackwards...`, against 69e94d9c: sound.** The old test forbade an answer that readers must give after 4 s. The new one keeps its faults and timing, and passes only on a trial that meets all the old assertions.
A trial is set aside only for a flagged `ENOENT` that came over 4 s after the kill, when the server too was away for over 4 s. Any other wrong answer fails at once, and so do four such trials.
One reservation: both times run from just before the kill, and the server's ends only when a further client has had an answer. So under load, a reader that gives up slightly early can have its trial set aside.

**2ab1a6c2: sound.** It only adds assertions: that 512 entries are read back from their stored form, and that 513 are refused.

**66c621d0: sound.** `sealed` moves with the same body, and `plantBeside` does as before. It also deletes the script of X4233, which it fixes.
The tests that take its place use the repair rig, so they do not cover that restore on real processes.

## A third check

Someone who wrote neither change read these at 6f7e325f, and did not run them.

**`TestAMetadataServerOutlivesTheFaultsOfARealFileSystem` (0602585b, [X4201](bugs/X4201-a-test-takes-an-old-fault-for-a-new-one.md)): sound.** The old test was wrong: its wait for a read-only disk could end on word of the aborted one.
The new one keeps every fault, limit and assertion. It also demands word of the empty folder a second time, and its checks of "read-only" can now be met only by the disk that they mean.
One reservation: the wait changes the timing. A disk that comes back read-only before the server has noticed its absence is no longer tried, though the old test did that only by chance.

**`TestX4301...` (6f7e325f): sound.** The request that a rollback sends has gained `Restores`, and so has each of the six cases. Each refused case still differs from the allowed one by a single field.
Without that they would all have been refused for the lack of `Restores`, and shown nothing. The form that was allowed before is now refused, and no case says so.
