# X1098. A read at the start of a cut dropped another program's unsaved appends

- **Found by** a tester of [X1087](X1087-a-follower-read-appends-that-then-moved.md)'s fix, with which it came.
- **Showed:** with `tail -f` on a job's log, the job's `close` failed after the cut had healed. Without it, nothing was lost.
- **Cause:** the read began a save, and one that fails drops its edits.
- **Fix:** the read takes a lease instead, which can fail harmlessly.
- **Cost:** [X1099](X1099-a-read-append-moves-in-a-cut.md) is wider.
- **Test:** `TestX1098...` in `test`.
