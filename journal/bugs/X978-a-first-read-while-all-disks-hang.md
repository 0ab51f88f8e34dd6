# X978. While every metadata server's disk hangs, a command's first read fails (open)

- **Found by** a tester of [X536](X536-frozen-just-after-a-first-open.md)'s fix.
- **Shows:** `twinfs cat` gives "the stores cannot be listed" after 16 s. The next one is answered in 5 s.
- **Cause,** not traced to its end: the listing waits at a server until its disk has hung for 15 s, and is then given up, though a flagged answer could be had.
  It happens without X536's fix too, if the command starts a second later.
- **Tried:** listing the stores before the open is reported. It still failed.
- **Test:** `TestX978...` in `test`, marked as a known bug.
