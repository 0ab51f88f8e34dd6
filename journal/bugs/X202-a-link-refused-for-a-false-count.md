# X202. A link failed with ENOENT, though the file had a name

**Found by** a tester of the first fixes.

**Showed.** A file was open and growing elsewhere, and one of its other names had just been removed. A new link to it failed.
**Cause.** The kernel lowers its own count of links at each unlink, and refuses to link a file for which that is zero, without asking. The look-ups would put the count right,
but any message that corrects the size or drops pages ([L7](L7-the-kernels-size-and-pages.md)) voids all of their attributes.
**Fix.** Before it removes or replaces one of several names of an open file, the mount has stats made of it until it sees that the kernel counts two or more (`mount/linkcount.go`).
Until the kernel has lowered that, other replies about the file are voided, or it would lower a count that was lower already.
**Test.** `TestX202...`, in `test/posix`.
**Cost.** Such a removal searches the opener's descriptors, and may start a process or two.
**Left.** The removal goes ahead regardless after 2 s. Nor is a link counted that another machine makes during the removal.
