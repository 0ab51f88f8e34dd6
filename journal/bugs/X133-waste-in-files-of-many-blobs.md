# X133: a version of a file of over 8,192 blobs was not charged for all its dead bytes

- **Found by** a tester of the first fixes.
- **Seen:** a mostly dead blob that came after the first 8,192 was kept for nothing, so its owner could pass their quota.
- **Cause:** K5's fix looked at the blobs, and a transaction's cost must be bounded.
- **Fix:** the count is kept up as each blob's use changes (`catalog/waste.go`), and the search is gone.
- **Tests:** `TestX133...` in `meta/catalog`.
- **Cost:** a further key for a file that has such blobs. Release 0.1.0 ignores it, so what that release wasted is not charged.
