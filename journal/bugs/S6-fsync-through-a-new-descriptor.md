# S6. An fsync through a new descriptor vouched for a single-site file

- **Found by** the review of 0f0cbb5.
- **Showed:** `sync FILE` succeeded in 3 ms with both sites up, and the file was then lost with its one site.
- **Cause:** Only a handle that had itself written asked the primary, and the primary checked only for a writer.
- **Fix:** The confirmation belongs to the vnode. Every `fsync`, and every close of a descriptor that can write, saves all of the vnode's work and asks unless a save of bytes has just been confirmed. The primary checks for readers too. The client asks in single-site mode as well, since its news of the mode may be old.
- **Test:** `TestS6AnFsyncThroughANewDescriptorPutsTheFileAtBothSites`.
- **Cost:** One commit for such an `fsync` or close of a file that has data, at most once a second in two-site mode, and a wait for repair if it is short of a copy. A primary of release 0.1.0 does not check for one who may only read.
