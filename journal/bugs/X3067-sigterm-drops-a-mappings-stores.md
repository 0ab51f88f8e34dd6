# X3067. SIGTERM drops a mapping's stores, and the mount exits 0

- **Found by:** independent testing of the mounts.
- **Class:** other promise.
- **Promise:** `docs/posix.md`: "SIGTERM saves what has been written to open files, or the mount exits non-zero".
- **Showed:** bytes that were stored through a shared mapping of an open file were lost, with exit status 0. Those of a `pwrite` were saved.
- **Cause:** `saveOpenFiles` saves only the pages that the kernel has written back, and asks it for no others. This is what is left of J22.
- **Fix:** the mount has the kernel write mapped files back before it detaches, and exits non-zero if that takes over 10 s. Stores that are made after that, in the mount's last moments, are still lost.
- **Test:** `TestX3067...`
- **What it left:** [X3612](X3612-a-stopping-mount-drops-a-mappings-last-stores.md).
