# X1762. A restart as a cut begins hides a changed link from the safety net

- **Found by** reading the fix of [X1662](X1662-a-symbolic-link-changed-during-a-cut.md).
- **Shows:** as X1662, if the link changes in the seconds before the absence is noted, the primary restarts in those seconds too, and no other link changes or directory moves until the absence ends.
- **Cause:** until the absence is noted, the change's time is only in memory.
- **Fix:** that time is stored, in the record of the change itself, at most once a second. The memory is gone, and with it a side effect of the rules.
- **Test:** `TestX1762...` in `internal/meta/namespace`.
