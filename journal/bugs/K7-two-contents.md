# K7 = G11 = S8: one generation had different bytes at the two sites

- **Found by** earlier reviews, and reproduced by that of 0f0cbb5.
- **Seen:** a modified client sent each site its own bytes under one name, with one CRC-32C. `fsck --verify` found nothing.
- **Cause:** size and CRC were all that tied receipts together, and all that a copy needed in order to be taken back.
- **Fix:** a receipt has the sealed SHA-256 of its upload, and a save's must agree. A store's boot number says that it gives digests, so they cannot be stripped. A copy that is taken back is compared with a sound one before it counts or is copied from, and is deleted if it differs.
- **Tests:** `TestK7BothSitesGiveTheSameBytesForOneGeneration`, `TestG11...`, `TestS8...`.
- **Cost:** stores hash every upload and fetch. Proving a copy reads a sound one too. New fields in the protocol, which 0.1.0 passes on or ignores; its stores give no digests.
- **Left:** X132, which is now fixed too.
