# X2230. A look-up waited for a lock that its own caller held

**Found by** trying everyday commands against [X2120](X2120-the-kernel-judged-by-an-old-owner.md)'s wait.

**Showed.** A file had been mapped here. Another machine changed its size, and made it executable. Renaming it from a directory into the mount's root then took 10 s, with the root locked, and gave `EIO`.
So did an open with `O_CREAT`, if the other machine had also renamed it into the root.
**Cause.** The look-up needs the kernel's inode. Its finder asked for a new name in the root, and so waited for the root's lock. Only a look-up of a known name in the root went another way.
**Fix.** A look-up has three ways, and begins the next when one fails or takes 250 ms: the finders' name, the name being looked up, and the file's last name (`foundAt` in `mount/finder.go`).
**Left.** A call with the root locked still waits 10 s, and can give `EIO`, if the kernel has dropped the old name too, and the file is kept open by a program that did not open it. After a `stat` it succeeds.
**Test.** `TestX2230...`, in `test/posix`.
