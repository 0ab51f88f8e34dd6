# X1601. Flagged opens shared the page cache

- **Showed:** after [the page cache returned](../154-the-page-cache-returns.md), `TestF17...` sometimes read a writer's bytes under a stand-in lock. By reading, a flagged open could also put an older generation in another descriptor's pages.
- **Cause:** both checks are made for each descriptor, at its reads. But the pages are the node's. `mount/flaggedpages.go` has the two races.
- **Fix:** while a file has a flagged open, new descriptors bypass the page cache, as all did in 0.2.0. For the rest, no page is filled while a cached reader's stand-in is outdated, and pages come from the newest generation that a cached reader has.
- **Failed:** taking pages only from a reader that is not flagged. Its first failed read flagged it, and the kernel's second try then filled its pages with the older generation.
- **Tests:** `TestX1601...`, in `test` and `test/posix`.
- **Cost:** descriptors from before the cut get `EIO` while one of them holds an outdated stand-in. A flagged mapping or `sendfile` gets `EIO` while another descriptor has a generation that the site lacks; before Linux 6.6, so does a flagged `read`.
- **Left,** by reasoning: if the holder and a writer on the same mount both opened the file before the cut, the holder can see a write in the moment between the kernel's copy and the drop that follows it. That is [X1764](X1764-a-stand-in-and-the-same-mounts-writer.md).
