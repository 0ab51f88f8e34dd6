# X81. A range lease lapsed while its holder's saves were arriving

- **Found by** a developer, while working on related bugs.
- **Showed.** By reading, as kin of [O10](O10-a-narrow-path-loses-a-delegation.md), and then in the table of leases. On a narrow path, another client's write could make a busy mount's `close` fail, with no fault.
- **Cause.** Only a renewal, or a change about a range lease that had been run, ended the holder's silence. Both may be queued behind its other saves, or parked.
- **Fix.** Such a recall allows for the holder's backlog too, within the minute that it already had.
- **Test.** `TestX81ARangeLeaseOutlastsItsHoldersBacklog`.
- **Cost.** None.
