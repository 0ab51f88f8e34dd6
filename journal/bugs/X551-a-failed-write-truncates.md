# X551: a failed asynchronous write cut off another mount's closed bytes

- **Found by** a tester of the clients.
- **Showed:** a write by AIO was refused in a cut, and repeated. After the heal the file had the size that this machine had last known. Nobody was told.
- **Cause:** after such a write beyond its idea of the end, the kernel truncates the file to that size, in a request that is just like `ftruncate`'s.
- **Fix:** a truncation by a caller that is in a call which writes is not made, and the kernel ignores a refusal. If the call cannot be seen, it is suspected after a write has failed,
  if the size may be the kernel's. It then changes nothing, and fails unless the file has that size (`mount/undo.go`).
- **Test:** `TestX551AFailedAsynchronousWriteCutsNothingOff`. For unseen callers, see [X620](X620-an-unseen-undo-passes-for-real.md).
- **Cost:** each `ftruncate` reads its caller's system call. A real one that is so suspected gives `EIO` once.
- **See also:** [X552](X552-an-unseen-bad-buffer-truncates.md).
