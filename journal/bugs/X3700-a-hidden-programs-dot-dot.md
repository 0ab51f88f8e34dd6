# X3700. A hidden program's `..` leads to the old parent

- **Found by:** the fix of X3610, as what that leaves.
- **Shows:** as Z9, if the mount cannot tell where a call started. On a mount without `--default-permissions`, that is so if it may not see the working directory, or if an untraced call starts at a descriptor.
  It is also so there if a thread has opened the old parent by name with `O_PATH` since the move, and then opens `..` in that way.
  By reading, it is also so on any mount for `..` that a hidden program has opened with `O_PATH`, for unseen programs whose calls interleave, and for a path through another process's `/proc/PID` or a link to `/proc` from outside the mount.
- **Cause:** the requests are those of a full path to the old parent.
- **Open.** [401](../401-where-a-call-may-have-started.md) has the attempt that narrowed it, and [425](../425-suspecting-every-moved-directory.md) one that stopped the loss for hidden callers, but shut them all out of the old parent.
- **Test:** `TestX3700...`, which is expected to fail.
