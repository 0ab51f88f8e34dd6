# X535. A flagged read can show a change that is then refused (open)

**Shows.** The lease holder's site is cut off just as it journals a conditional PUT, and flagged reads there give its bytes. The other site takes over and changes the file.
The cut heals, the writer's retry reaches the new primary, and it gets 412, which says that nothing changed. That holds of the grid's history, but readers have had the bytes.

**Cause.** Flagged answers include the journal's uncommitted end, which may have been confirmed. A client passes on the refusal of a retry, though its first attempt may be in such an end.

**Considered.** Leaving that end out would lose confirmed changes from flagged answers. Reporting each refused retry as of unknown outcome would turn true refusals in any failover into `EIO`.
Doing so only after the 4 s for which reads wait does the same in a slow failover, and misses readers that were cut off earlier. None of these was built.

**Test.** `TestX535ARefusedRetryMayHaveBeenSeenByFlaggedReaders`, expected to fail.

**Found by** a tester of the core.
