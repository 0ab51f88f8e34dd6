# 476. One route for a far save that is not inline

*2027-01-10.* A save's bytes had five routes: inline, uploaded first, beside the request, ahead of it, and beside it in bundles when crowded.
The last three were one idea, [receipts that go to the primary](095-receipts-go-to-the-primary.md). It served only mounts, one buffer and 8 MiB.

**Now** a save is inline, or *named*: it names the blob that is still on its way, and the primary waits for that one's receipts. Uploading first stays for a retry, for one site alone, and for a client beside the primary.

- **Any client.** Go clients were left out, since a later change can pass a waiting save whose caller has given up. But such a caller has since come to be kept until the save can no longer begin (`OutlastAbandoned`).
  `TestASaveThatIsAbandonedAsItWaitsUndoesNoLaterOne` leaves at six moments of the wait, and saves from either site.
- **Any size,** in protocol 8. The primary still waits only 100 ms, so past 8 MiB the request leaves once the last part has been taken. On a slow path the receipts are late, and that costs one refused commit.
- **Any number of blobs,** likewise. All but the last are on the stores already, or nearly, so the client waits for those. The primary still waits for one blob, and so no longer.

The request has the checksum of all that was written, which also closed [X4450](bugs/X4450-bytes-that-rot-in-the-spool-are-saved.md).

