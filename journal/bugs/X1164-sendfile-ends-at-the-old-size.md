# X1164. `sendfile` can stop short of its own mount's append

- **Found by** a tester of [X1163](X1163-a-read-ended-at-the-old-size.md)'s fix, by reading.
- **Shows:** as X1163, if another machine's append comes first. What is sent is the start of the file, and the rest follows after an `fstat`.
- **Cause:** it came with [X1162](X1162-appends-move-under-sendfile.md)'s fix. The kernel has taken the size before the mount hears of the call.
- **Tried:** taking no lease, which is X1162, and sends bytes that the file never has there. Raising the size waits for the page that is being filled ([X526](X526-sendfile-misses-appends.md)).
- **Fixed in part:** the read now saves its own mount's appends ([152](../152-appends-are-shown-once-saved.md)), so another machine's unsaved one lands after them.
- **No fault, for the rest:** if the other's was saved first, the end has moved. The kernel compares the offset with its own size and sends no request for it, as in X526, and a size cannot be raised while a page is being filled.
  What is sent is a true prefix, and a reader is promised another machine's bytes only after its `open`, `fsync`, `fstat` or lock.
- **Tests:** `TestX1164...` in `test`.

**Attacked,** by reading only: the proof stands for a file that only grows. Beside a truncation the prefix is not always true ([X1682](X1681-zeros-beside-a-truncation.md)).
