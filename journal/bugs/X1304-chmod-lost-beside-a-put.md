# X1304. A `chmod` on a mount was lost if a PUT of that file was in flight

- **Found by** a tester of the clients: 19 times in 30, and others could go on reading the file.
- **Cause:** as in [X1303](X1303-withdrawal-lost-beside-a-put.md), with the kernel's look-up.
- **Fix:** the mount says `by_name` for a mode, an owner or an extended attribute, unless the file is open and the call is not seen to name a path. The refusal is `ESTALE`,
  after which the kernel follows the path again.
- **Test:** `TestX1304...` in `test/access`.
- **Cost:** the kernel tries only twice, so the program gets `ESTALE` if the file is replaced both times: 13 times in 30 beside PUTs that never pause, with none lost. The mount reads the caller's system call for such a change to an open file.
