# X526: `sendfile` at the end of a file misses another mount's appends (open)

- **Found by** a tester of the clients.
- **Shows:** `sendfile`, `splice` and `copy_file_range` keep returning 0 on a descriptor that was opened before the append. `read` sees it.
- **Cause:** they compare the offset with the kernel's own size, and send no request.
- **Left to try:** the mount could tell the kernel the new size, by polling or at a recall, for files that have been read through pages. To be exact, the writer's close would have to wait for that.
- **Test:** `TestX526SendfileFollowsAnotherMountsAppends`, marked as a known bug.
