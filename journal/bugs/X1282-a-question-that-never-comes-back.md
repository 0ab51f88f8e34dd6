# X1282. X1044 remains beside a question about capabilities that is not finished

- **Found by** [X1044](X1044-a-programs-removal-of-capabilities.md)'s fixer, by reading. It has not been seen on a real mount.
- **Shows:** as X1044, if a third unseen program asks for the capabilities just before the removal, and is killed, or held up for a whole commit, between the call's two requests.
- **Cause:** the mount then gets a question, a removal and a truncation, as it does from a real `ftruncate`.
- **Left to try:** having the kernel take the file's size at each removal, as `shrink` does. That starts a process within a truncation, and can wait as in [X1045](X1045-a-read-beside-an-allocation.md). It has not been built.

**How it ended: fixed,** by what was left to try. At each removal of capabilities the mount has the kernel take the file's size, and measures it. From then on it suspects only the sizes that the kernel may still have.
That is right whoever removes them, so the rounds of false lengths, the "likely" sizes and the truncation that only lengthens are deleted. A suspected truncation now never changes the size. If the kernel cannot be
made to take the size, a truncation to the old one gives `EIO`.

**Cost.** An untraced truncation or write starts a process or two, if the kernel may have a larger size than the file.

**Tests.** `TestX1282...` in `mount`; `TestX1042...`, `TestX1044...` and `TestX983...` on real mounts.

**A mistake on the way.** The first version lowered the size only to the vnode's, which a `stat` can leave behind. `TestX983...` then got `EIO` from a real truncation.
