# X1045. With an old kernel, a read beside `fallocate` holds up a file for 30 s (open)

- **Found by** a tester of [X983](X983-a-late-undo.md)'s fix. It is older than that.
- **Shows:** with `--old-kernel` and no fault, threads loop on `pread`, `fstat` and `fallocate` while another machine appends and truncates. All of them wait for 30 s, or twice that, and then succeed.
  Failed unseen AIO writes in place of `fallocate` do the same.
- **Cause:** `readPages` holds a page, and waits in `shrink` for the kernel to take a smaller size, which it seems to ignore during an allocation. `Fallocate` waits for that page, as does the lease's recall.
- **Why it is open:** no fix was built. `shrink` could give up at once during a resize, but the read would then fill out its page with zeros that the kernel's size may reach into.
  That risk is now taken only after 30 s, and would be taken beside any resize: a wait would be traded for a wrong answer.
- **Left to try:** fail the read, as for `errRootIsBusy`, if the kernel surely asks again; or give up only while an allocation waits for pages.
- **Test:** `TestX1045...`, marked as a known bug.
