# Z4: an append through AIO overwrote another machine's closed record

- **Found by:** independent testing of the documented limits.
- **Showed:** a write with `RWF_APPEND` succeeded, and the other's record was gone.
- **Cause:** FUSE does not pass the flag on, so the kernel's old size was taken for a chosen offset.
- **Fix:** a write whose flags cannot be seen is refused if it starts at the kernel's size, over bytes that another has saved. Its range lease shows that. The size is then raised, so a second try is right.
- **Test:** `TestZ4...`
- **Cost:** an untraced write that was meant to replace just those bytes gets `EIO` once.
