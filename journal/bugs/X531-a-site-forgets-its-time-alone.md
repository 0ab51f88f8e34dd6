# X531. A site that had forgotten its time alone went on without the witness

**Showed.** A site's two metadata disks were backed up while both sites were in sync. It then saved files alone, and was put back on the backups. With the other site back and the
witness not yet started, the four servers took writes and gave old answers, unflagged.

**Cause.** Any three voters were enough for a restarted one to catch up. A site's time alone is on record only at its own two servers and the witness.

**Fix.** Once both of a site's servers have restarted, nobody is elected before the witness has been heard.

**Test.** `TestX531ASiteThatHasForgottenItsTimeAloneWaitsForTheWitness`.

**Cost.** If a site and the witness are down, the site's return no longer ends the read-only spell: the witness must be started too, on an empty disk if need be.
A site that was only paused or cut off, or whose servers restart in turn, does not need it.

**Found by** a tester of the core.
