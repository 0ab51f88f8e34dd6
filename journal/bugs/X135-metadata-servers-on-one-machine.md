# X135: a site went on alone with both its metadata servers on one machine

- **Found by** a tester of the first fixes.
- **Seen:** with the other site down, a small file was confirmed whose name and bytes were on one machine.
- **Cause:** K2's fix counted stores by machine, but the membership still counted servers.
- **Fix:** the grid does not shrink to such a site. It is read-only, and `twinfs status` says why.
- **Test:** `TestX135ASiteWhoseMetadataServersShareAMachineTakesNoChangeAlone`.
- **Cost:** such a site, which `twinfs init` has always warned of, takes no changes while the other is away.
