# X1004. Three voters of release 0.1.0 still elect a stale site (open)

- **Found by** [X956](X956-old-voters-hide-empty-disks.md)'s fixer, by reading, and then shown on real processes.
- **Shows:** in mid-upgrade, a sole site's servers and the witness start on empty disks. If a stale server and two more voters still run 0.1.0, they elect it.
  It takes writes, and a confirmed file is missing. As in [X912](X912-three-empty-disks.md), its copies may then be deleted; that was not checked.
- **Cause:** X912, in 0.1.0's code. It is listed because this release promises to work beside that one.
- **No fix for the election:** the three are a majority, and need no message from a node of this release. Their primary then answers clients by itself.
- **Left to try,** for the copies alone: upgraded stores could put off every deletion while the primary is 0.1.0's. That has not been built.
- **Test:** `TestX1004...` in `test`, expected to fail. It runs that release's binary.
