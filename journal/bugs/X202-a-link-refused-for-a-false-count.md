# X202. A link fails with ENOENT, though the file has a name (open)

**Showed.** A file was open and growing elsewhere, and one of its other names had just been removed. A new link to it failed. Nothing is changed, and a later try succeeds.
**Cause.** The kernel lowers its own count of links at each unlink, and refuses to link a file for which that is zero, without asking. The look-up before the link would put the count right,
but any message that corrects the size or drops pages ([L7](L7-the-kernels-size-and-pages.md)) voids all of its attributes.
**No fix found.** No message sets the count, and the kernel does not repeat the call. Holding messages back cannot cover a look-up that the mount has yet to read.
**Test.** `TestX202...`, in `test/posix`, expected to fail.
