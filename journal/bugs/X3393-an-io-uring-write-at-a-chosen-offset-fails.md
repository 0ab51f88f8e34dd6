# X3393. An io_uring write at a chosen offset fails after another machine's

- **Found by:** the fix of X3066, as what that leaves.
- **Showed:** as X3066: `EIO`, once.
- **Cause:** neither FUSE nor `/proc` shows whether the write has `RWF_APPEND`.
- **Fix:** open. A refusal that a second try gets past is better than a closed record that is overwritten in silence (Z4).
- **Test:** `TestX3393...`
