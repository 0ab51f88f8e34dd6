# 423. Checking the next tests that changed

*2027-01-09.* As in [400](400-checking-the-tests-changed-since-0.3.0.md), someone who wrote none of the changes read each hunk that took a line out of a test, a judge, a fault or a planted bug, from 672658a4 to 8587aaa8. `.ci` did not change.
New tests were not read, unless they were reported as changed again. Nor were scripts of `test/finds` that both came and went in that time, but each has a Go test in its place. Verdicts are by reading, except where a run is named.

## Weaker, and put back

| change | what was lost | now |
|---|---|---|
| `TestABlobOfAFileWithVersions...` went with protocol 5 | It refused a read by a grant that demands no pass. X210's grants all demand one | X210 has that case, and passes |

## Weaker without need, and put back later

**While one site is in sync, the simulation's judge can excuse a slow save though no store is out.** Its excuse now covers only the save's own file, which is narrower than in 400.
But since 3ee2a912, `awaitsSource` also counts a site that has no copy at all, and asks only that a metadata server runs there. A site that is cut off or catching up has no copy of what was saved meanwhile.
So a save to such a file may hang for ten minutes unseen. At 672658a4 it would have failed.

The judge now counts only the site that has the lease. Its unit test fails without that, and 91 new seeds passed with it.

## Weaker, and left

| change | why |
|---|---|
| A save is excused while the sole site has no copy of some part | The layout may have ceased to name a dead store, and the promise allows a wait for a copy. But the judge takes the grid's word, and does not ask whether another copy is in reach. The locked counter is still excused whenever any blob could lack a source |
| After any failed call by name, the checker asks the directory for its flag | Release 0.3.0's manual says to ask there, so the checker was wrong (X3306). A wrong answer with no flag still fails |
| X3392 takes a refusal of either open, and reading a FIFO of mode 644 is tried only with the kernel's checks | **The old tests were right.** The fix closes a way in by refusing lawful opens. That is X3730, which is marked and listed |
| X3626 has a file of the removed group | The fix is partial. The old body is X3764, which is marked and listed |
| The scripts of X3454 and X3896 show narrower cases | Both stay listed, and Go tests have the old cases |
| The new fault `sole-site-store-reboots` awaits the mode, and no saves | Every worker may rightly wait. That leaves hangs to the judge above |

## Another contract, checked as closely

- **A guess at a deleted name** must now give no entry (X3629). The old check is made on the directory's listing.
- **Snapshots** show set-id bits (X3871), and mounts are `nosuid`. A diff must list each name of a linked file that changed (X3872). Both compare exactly.
- **X3330's script** demanded a refusal or a rollback. Its test demands the refusal, and another that a commit's journal stops nothing.
- **`Scout`** was deleted with its test. X3820's demands that a first call goes round a cut, with no warning.

## As strict, or stricter

- **`awaitsSite`** excused more waits, and went when X3850's fix was undone. That bug's test is marked, and otherwise unchanged.
- **Tests of protocol 5's fields** went with them: hidden ranges, checksums in reads, and whole grants in holds. Stolen proofs are still tried, and every field that is left must be sealed. X1725 and X904 test the largest messages that remain.
- **X1304** no longer takes `ESTALE`. **X3454, X3614, X3616, X3621, X3629 and X3821** demand more.
- **Repair's throttle** copies nothing in a rest, and its test now counts batches too.
- **KL38's** peers all gossip in its set-up. **The primary's rig** looks for a new snapshot in the keys. Their assertions are the same.
- **X3574's script** became `TestX3574...` and the marked X3395.
- **X1443, X1745, X2170, X3550 and KJ5** share their bodies with new marked tests, and keep their own values.
- **The planted bug `close-counts-absent-site`** removes the same condition. The simulation judges restores from the disks too, so seeds give other histories.
