# F14: `sendfile` after another site's close sent nothing

- **Found by** the review of 0f0cbb5.
- **Showed:** 0 bytes and a clean end of file, about once in 300 overwrites beside busy readers.
- **Cause:** an open raised the kernel's size only above what the mount had last said, and the kernel may have ignored that reply.
- **Fix:** the bounds on the kernel's size of [L7](L7-the-kernels-size-and-pages.md).
- **Test:** `TestF14ASendfileAfterAnOpenSeesTheLastClose`.
- **Cost:** as L7.
