# H11. A repeated DELETE left a prefix that had no keys

- **Found by** the review of 0f0cbb5.
- **Showed.** After a gateway died in a DELETE, `dir/` stayed listed.
- **Cause.** Only the request that deleted the key pruned.
- **Fix.** Every DELETE that succeeds prunes.
- **Test.** `TestH11...` in `test/s3`.
- **Cost.** A look-up or so when there is no such key.
