# 264. No bytes beyond the kernel's size

**Problem.** A write-back through iomap zeroes the last page beyond the kernel's size. If that page had another machine's appended bytes, the mapping showed zeros for them,
and the mount had to guess which zeros were stores ([X1791](bugs/X1791-a-write-back-zeroed-the-tail.md)). The mount hears of a write-back only after the zeroing, so dropping the page then left a window.

| option | verdict |
|---|---|
| Answer a read with nothing beyond the kernel's size, and drop the page before that grows | The mount has only bounds on that size. And a busy mapping has the page filled again between the drop and the growth, each time. |
| Hold such a read until the size has grown | The drop waits for the read's page. |
| Have the read drop all padded pages, and then raise the size | Two reads would wait for each other's pages. |
| **Have the read raise the size while it has the page locked** | Chosen. A write-back needs that lock. The older page is gone, with any padding, or the kernel would not be asking. So nothing is dropped. |

The read first waits for threads that may still have the older page, or may yet cut the new one, as in [190](190-no-size-grows-over-padding.md). If one of those is asleep, the size stays.
The page then counts as padded, and a mapping gets zeros beyond the largest size that the kernel may have.

**A wrong guess** was that the floor of the kernel's size says when this is needed. It counts a write's end, which the kernel takes only some time after the reply. So there is a second, surer floor.

**Deleted:** the drop after a short write-back, and the rule that zeros beyond its end were no stores.

**Cost.** Two messages to the kernel, at the first read of pages after this mount has lengthened a file.
