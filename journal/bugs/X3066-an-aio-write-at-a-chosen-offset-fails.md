# X3066. An AIO write at a chosen offset fails after another machine's

- **Found by:** independent testing of the mounts.
- **Class:** other promise.
- **Promise:** several machines' writes take effect in the order made.
- **Showed:** two machines wrote in turn at offset 0 of a file that had been empty. The second, by AIO and with no `RWF_APPEND`, got `EIO`. It succeeds in 0.3.0.
- **Cause:** 959ad61e takes every untraced write at the kernel's size for a possible append. The manual now says so, but the promise has no such exception.
- **Fix:** the mount reads the flags of the requests that `io_submit` was given. If none appends, the write is a plain one. `io_uring` shows nothing of the kind (X3393).
- **Test:** `TestX3066...`
