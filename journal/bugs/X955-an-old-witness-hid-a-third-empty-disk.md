# X955. Release 0.1.0's witness hid a third empty disk

- **Found by** a tester of X912's fix.
- **Showed:** as [X912](X912-three-empty-disks.md), with the witness on release 0.1.0. The stale site took over, and confirmed files were deleted.
- **Cause:** that witness catches up on hearing the others, and then no longer says that its disk was empty.
- **Fix:** while there is no primary, a voter that is recovering counts such a witness as empty (`Voter.mayHideBlank`). [X956](X956-old-voters-hide-empty-disks.md) was what was left.
- **Cost:** with that witness, two empty disks and no primary, voters that have restarted wait for `twinfs promote`, or for the witness to be upgraded.
- **Test:** `TestX955...` in `internal/cluster/membership`.
- **Since:** protocol 4 is no longer spoken, so this guard and its tests have been deleted.
