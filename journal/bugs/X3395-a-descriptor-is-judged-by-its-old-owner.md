# X3395. A call on a descriptor is judged by the file's old owner

- **Found by:** trying what X2120 had left.
- **Showed:** another machine gave an open file to a new owner. That user's `fcntl` with `O_NOATIME` gave `EPERM`. Where the kernel checks permissions, as it now does by default (D9), so did `fchmod`.
- **Cause:** the kernel refuses by its own copy of the owner, and sends no request.
- **Fix:** open. The mount would have to hear of the `chown`, and have a child make a stat before it returned. An `fstat` ends it.
- **Test:** `TestX3395...`
