# X124. A site whose journals hung held up saves again and again

**Found by** a tester of the first fixes.

**Showed.** In the protocol simulation, with both of a site's journals hung and its voters alive, the other site's saves stood still for eight seconds in every nine. Release 0.1.0 does the same.

**Cause.** A second after it was dropped, a server could begin to join once it had been sent every record, whether or not it had synced any. Commits wait for a joiner.

**Fix.** It must first have synced the records that there were when it was dropped (`mayJoin`).

**Test.** `TestX124ASiteWhoseDisksStillHangIsNotWaitedForAgain`.

**Cost.** None.
