# X4002. A slow save loses its bytes to a waiter

- **Found by:** independent testing of the core against each promise.
- **Promise:** several machines' writes take effect in the order made, unless one is dead or cut off (posix.md). A full link or busy processors cause no error (promises.md).
- **Showed:** on busy processors, while a wiped store was refilled, a write waited 60 s for another mount's save of 500 KB. That mount then dropped its bytes, and gave `EIO`.
  A narrow link does the same with no fault. The mount's log says that it "was out of reach", which it was not.
- **Cause:** `lapsesAt` in `internal/meta/leases/ranges.go` ends a lease after `longestSave`, one minute, even if its holder speaks and its save is making progress.
- **Tried:** no limit for a holder of written bytes that keeps speaking. The script then passes, but a modified client can keep others from writing a file for ever. See [441](../441-five-attempts-at-the-mount.md).
- **Fix:** open.
- **Test:** `test/finds/X4002-a-slow-save-loses-its-bytes-to-a-waiter.py`.
