# KJ1. A close at a blob's limit was suspected of resting on old receipts

- **Suspected in** [293](../293-the-promise-check-of-0-3-0.md), as [X2321](X2321-a-close-rested-on-old-receipts.md)'s kin.
- **Did not occur.** With the limit lowered to 12 MiB, files of exactly one and two blobs were written, and a site's stores were then stopped. Neither `close` succeeded for both sites.
- **Test:** `TestKJ1...` in `internal/client/files`.
