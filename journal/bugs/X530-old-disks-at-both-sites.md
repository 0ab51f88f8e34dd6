# X530. Old disks at both sites outvoted the server that had the commits

**Showed.** The witness was down, and one metadata disk at each site was backed up. Files were saved at both sites. Every voter then stopped, those disks were put back,
and the one server with the saves was slow to start. The rest took writes and gave old answers, unflagged, and deleted the files' copies ([X532](X532-orphans-of-another-history.md)).

**Cause.** A restarted server was content with one journal at the other site, though that server had restarted too.

**Fix.** Only a server that has been level with a primary since it started vouches for another. Failing that, every listed server must show its journal.
If none has been, and the membership lists both sites, the unlisted ones must be heard too, as they may have rejoined since. `twinfs status` knows the rule.

**Tests.** `TestX530...`, in `internal/testing/sim`.

**Cost.** After all four servers have restarted at once, a two-site grid is read-only until all four run again. One that is lost can start on an empty disk.
The others hold the same bytes as if they had all been put back, so no rule can let them go on in one case and not in the other.

**Found by** a tester of the core.
