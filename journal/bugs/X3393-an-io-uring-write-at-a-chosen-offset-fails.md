# X3393. An io_uring write at a chosen offset fails after another machine's

- **Found by:** the fix of X3066, as what that leaves.
- **Showed:** as X3066: `EIO`, once.
- **Cause:** neither FUSE nor `/proc` shows whether the write has `RWF_APPEND`.
- **Fix:** in part. With `O_DIRECT`, a write that is made within `io_uring_enter` is answered with `EAGAIN`. The kernel repeats it by itself, with the right size.
- **Tried** for the rest: `EAGAIN`, and a count of zero ([the patch](../patches/405-io-uring-tries-again.patch)). Without `O_DIRECT` a worker makes the write, and the program got `EAGAIN` in all eight cases.
  A refusal that a second try gets past is better than a closed record that is overwritten in silence (Z4).
- **Test:** `TestX3393...`
