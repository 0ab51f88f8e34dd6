# X3932. A snapshot in an outage waits for a dead store

- **Found by:** independent testing of [X3511](X3511-a-snapshot-in-an-outage-waits-for-nothing.md)'s fix.
- **Shows:** a site was down, and one store at the other was dead. `snapshot create` of 1,760 files had not ended after 40 s, where it took 0.6 s before. Repeating it, as it advises, gave "already exists".
- **Measured:** with 1,000 files the command fails after 53 s, with two stores or three. With no store dead it succeeds in 2.8 s.
  That is the minute that [the manual](../../docs/repair.md) gives a store to restart. The old, quick success vouched for files that no running machine had.
- **Cause:** of the refusal, the commands' general advice to repeat whatever was interrupted or has an unknown outcome. The snapshot is committed before the wait, so its name is taken.
- **Fix:** `snapshot create` says that the snapshot stays, that its files may be short of a copy, and to take another once the store is back. The wait is unchanged.
- **Not chosen:** letting a second `create` of a name succeed. It would pass an old snapshot off as a new one.
- **Test:** `TestX3932...` in `test`.
