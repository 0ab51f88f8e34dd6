# X1981. The kernel refused a reader by a file's old mode

**Found by** asking what else [X1980](X1980-a-false-count-beside-a-cached-writer.md)'s cause keeps from the kernel.

**Showed.** With `--old-kernel --default-permissions`, a file of mode 0600 was open for reading and writing, and another machine made it 0644. A stranger's `stat` showed that, and their `open` gave `EACCES`.
**Cause.** As for X1980: every reply was voided, so the kernel kept the old mode.
**Fix.** On such a mount, a stat that has a new owner or mode to show has a child take the inode's lock, which ends the doubt about the size (`mount/kernelrights.go`).
**Test.** `TestX1981...`, in `test/posix`.
**Since.** [X2120](X2120-the-kernel-judged-by-an-old-owner.md) replaced this fix with a rule for every mount, which checks its result.
