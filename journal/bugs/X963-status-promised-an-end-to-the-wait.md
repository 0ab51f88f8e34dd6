# X963. Status said that writes would resume beside an old witness and two empty disks

- **Found by** a tester of X955's fix.
- **Showed:** the grid stayed read-only, as [X955](X955-an-old-witness-hid-a-third-empty-disk.md) intends, and the only advice was to wait.
- **Cause:** the outlook does not know the witness's release.
- **Fix:** with two empty disks and no primary, the advice names the exception and both ways out.
- **Cost:** that advice is also given, for a moment, beside a new witness.
- **Test:** `TestX963...` in `internal/admin/status`.
- **Since:** protocol 4 is no longer spoken, so this guard and its tests have been deleted.
