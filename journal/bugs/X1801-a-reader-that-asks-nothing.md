# X1801. A reader that asks nothing can keep a dropped page (not the mount's to cure)

- **Found by** reading `mm/filemap.c` for [190](../190-no-size-grows-over-padding.md). No test has met it.
- **The race.** The kernel takes the last page from its cache, and only then looks at the size. If the file grows in between, it copies the page's padding. Before any growth, the mount drops that page and
  waits for every thread that has sent it a read or a `stat` of the open file. That leaves a thread which has sent neither, and is kept from a processor between those two steps.
- **A `read`** that reaches past the kernel's size asks for the size first. One that did not ask began within the size, so the file was shortened and then lengthened during that one call.
  A local disk runs the same code, and its truncation does not wait for such a reader either.
- **A `sendfile` or `splice`** through the page cache asks nothing from Linux 6.5, so the mount is not told of it. No message helps: one that stores bytes raises the size before it copies them,
  and one that drops a page does not wait for those who have it. It gets zeros in place of bytes that were appended during the call, which a local disk never gives for a plain append.
- **Not tried:** `POSIX_FADV_DONTNEED` spares a page that someone has, and so could reveal such a reader. It also spares one that is mapped or waits in a pipe, so waiting on it has no bound.

**Attacked,** by reasoning only: filling the padding before the size rises, never caching a partial page, and refusing `splice`. The proof stood.

**Run** on Linux 7.3: six readers made 39 million calls of `splice` on four busy cores, beside 180 appends from another mount. None gave a zero. The readers were long-lived, so the mount may have known them all.
