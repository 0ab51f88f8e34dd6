# X165. A busy mount kept everyone from a directory for a minute, after its session had ended

- **Found by** a tester of the first fixes.
- **Showed.** After the fix of [L2](L2-a-recall-runs-out-on-a-resting-user.md). A mount was frozen with a hold until its session ended, woke, and went on with work elsewhere. A `close` and another mount's listing took 60 s.
- **Cause.** The new session could not give the old one's hold back, so that was recalled. The recall took the mount's other work for a backlog.
- **Fix.** The recall of an ended session's hold waits only for the lease, as nothing more can be committed under it.
- **Test.** `TestX165ABusyMountKeepsNobodyFromAHoldThatItHasGivenBack`.
- **Cost.** None.
