# X620: a failed write through `io_uring` could still cut off another mount's closed bytes

- **Found by** a tester of X551's fix.
- **Showed:** as X551, for callers that the mount cannot see: always if the write was large, and in about 1 of 100 saves beside a program that kept calling `fstat`.
- **Cause:** a truncation was suspected only if the failed request ended beyond its size, but that may be just the first MiB of the write.
  And the size was held to the bounds of the moment, which a `stat` can raise while the truncation is on its way.
- **Fix:** any failed write raises the suspicion, for every size that the kernel may have had since it began. A later write ends it.
- **Test:** `TestX620...`, on a grid and in `mount`.
- **Cost:** X551's one `EIO` can also follow a failed write within the file.
