# F10. After a cut, a file that was held open was two files to the kernel

**Found by** the review of 0f0cbb5.

**Showed.** The old descriptor read old bytes under a lock, and a fault in its mapping never returned.
**Cause.** Later opens get a second node, so as not to share the stale flag. Writes dropped only the writer's node's pages, and one node's mapping lease replaced the other's, which nobody then ended.
**Fix.** Reads no longer use pages ([L7](L7-the-kernels-size-and-pages.md)). A write, close, `fsync` or unlock brings the file's other nodes up to date. A node that is open for reading and writing is not split,
and if two have mapping leases all the same, a read that finds its lease replaced ends it.
**Test.** `TestF10AFileThatWasOpenDuringACutIsStillOneFile`, in `test/posix`.
**Cost.** While a flagged file stays open for reading and writing, later opens on that mount show the flag too. That was so only once it had pages.
