# X2190. A stale `fstat` left its descriptor unflagged

- **Showed** in the audit, with seed 18005: a reader that kept a file open got bytes that had been replaced, and its descriptor's flag was 0. That breaks the fifth promise.
- **Cause:** a stale server answered its `fstat`, which should have brought it up to date. That flag was kept only for a question by path. The reads needed no server, and by the time of the question the cut had healed.
- **Fix:** a possibly stale `stat` flags every descriptor that is open on that file, until it is closed. Questions by path are answered as before, and an open after the heal gets a node of its own.
- **Test:** `TestX2190...`, which gives the flag 0 without the fix.
