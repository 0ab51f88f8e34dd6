# X1001. A history that no store has heard of is not kept (open)

- **Found by** X960's fixer, by reading.
- **Shows:** what is left of [X960](X960-two-empty-disks-and-an-old-one.md)'s loss. A majority drops the rest, confirms a save, and loses all its disks, before any store at the site has had an answer to a heartbeat.
  The save's copies are then deleted as orphans. Not seen on real processes: the test takes the stores' knowledge away.
- **Cause:** a save does not wait until its stores have the membership's milestone.
- **Done:** stores send a heartbeat as soon as they hear that the mode has changed, which is when clients do. After a single server's drop it takes up to 1.3 s.
- **Left to try:** a milestone in each receipt, which the primary would check. Saves would wait for the stores after each change of the membership.
- **Test:** `TestX1001...` in `internal/testing/sim`, expected to fail.
