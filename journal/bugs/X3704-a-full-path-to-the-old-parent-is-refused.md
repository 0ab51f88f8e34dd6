# X3704. A full path to a moved directory's old parent is refused

- **Found by:** the fix of X3610 and X3701, as its cost.
- **Shows:** another machine has moved a job's directory out of `old`. If the job is untraced, any path through `old` gives `ESTALE`. If the depth has changed, so does any job's `cp FILE /grid`, since the mount's top is opened with no look-up.
- **Cause:** the mount cannot tell how an `O_PATH` descriptor was come by, or where an untraced path began.
- **Open.** Letting these through is the loss that was fixed. See [401](../401-where-a-call-may-have-started.md).
- **Test:** `TestX3704...`, which is expected to fail.
