# X976. A program that asked for a file's capabilities let a failed write truncate it

- **Found by** a tester of [X552](X552-an-unseen-bad-buffer-truncates.md)'s fix.
- **Showed:** as X552, beside a loop of `getcap` and `stat`: 10 times in 1,900 failed writes.
- **Cause:** that question was taken for the kernel's, which comes before a real truncation.
- **Fix:** only a question about the length counts, as the kernel's is. From a caller that cannot be seen, it clears no size for 100 ms, in which a truncation that is on its way arrives.
  That rested on time, and [X983](X983-a-late-undo.md)'s fix has replaced it.
- **Cost:** until then, an unseen truncation took 100 ms more if another machine had changed the size.
- **Test:** `TestX976...` in `mount`.
