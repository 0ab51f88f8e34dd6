# X3732. An open after a switchover lacks a log's last lines

- **Found by:** following a tester's lead.
- **Showed:** a job had appended a line, and was idle. After `twinfs switchover`, opens elsewhere lacked that line in two tries of four, for up to 3 s. A `copytruncate` then loses it, as in B4.
- **Cause:** a primary asks only the writers that it has heard from. A writer announces itself to a new one with an empty `EndRangeLeases`, which did not count.
- **Fix:** it counts. And in a primary's first 2 s, a reader waits for writers to announce themselves.
- **Test:** `TestX3732...`
- **Cost:** in those 2 s, an open of a dead writer's file waits until they are over.
