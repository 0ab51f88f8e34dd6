# KJ13. A stat misses a slow caller's truncation

- **Found by:** a review of the journal.
- **Showed:** `stat` gave the size from before a `truncate` that another machine had already shown. The truncating thread was short of a processor.
- **Cause:** the kernel keeps the old size until that thread runs, and the mount gave it only 20 ms.
- **Fix:** a `stat` also waits until the thread has run.
- **Cost:** that can take 30 s, if the thread gets no processor. Callers that `--allow-unseen` admits still get only the 20 ms.
- **Test:** `TestKJ13...`
