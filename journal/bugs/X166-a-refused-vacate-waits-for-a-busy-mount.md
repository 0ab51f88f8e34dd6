# X166. A busy mount kept everyone from a directory that it had tried to give back

- **Found by** a tester of the first fixes.
- **Showed.** After the fix of [L2](L2-a-recall-runs-out-on-a-resting-user.md). A user was taken off a centre while its mount held a directory for her. The next change there waited for as long as the mount's other users were at work, up to a minute.
- **Cause.** The primary refused the end of the hold, which was in her name, and kept the callback. Its recall took the others' work for a backlog.
- **Fix.** A client's word that it has let go ends its own callback, even if the change is refused. Likewise for a delegation.
- **Test.** `TestX166AHoldThatCouldNotBeGivenBackWaitsForNoBacklog`.
- **Cost.** None.
