# X1363. `fstat` gave a size that ended inside another machine's line

- **Found by** a tester of the clients.
- **Showed.** `rsync` and `tar` copied a torn line from a log that two mounts had unsaved appends to. The file itself was right.
- **Cause.** The size counted this mount's appends, and the read then had the other's saved first (X1087). They were placed beforehand only if the kernel named a descriptor, which it does not for `fstat`.
- **Fix.** Any request for attributes places them, if the mount has the file open for reading.
- **Test.** `TestX1363...` in `test`.
- **Cost.** Such a `stat` takes the lease that a read would: a round trip or two, and as a cut begins it waits until the mount has noticed.
