# X581: a promotion deleted the contents of files from a rejoin that the voters had forgotten

- **Found by** a tester of X528's fix.
- **Showed:** a server heard that its site was dropped, and died. Its neighbour rejoined, and files were saved at both sites. The other site died, and the neighbour and the witness came back empty.
  After a promotion the site's stores deleted their copies before any `node release`, and `salvage` failed for those with no other.
- **Cause:** [X528](X528-promotion-deletes-what-its-site-forgot.md)'s fix believed the last membership that was known, which was an old one.
- **Fix:** the promoted site's orphans are also kept if the neighbour's journal is not whole, or any voter's disk is empty.
- **Test:** `TestX581...`.
- **Cost:** after such a promotion both sites must be released.
- **Later:** [X740](X740-promotion-after-backups-undid-a-rejoin.md) replaced this rule, and X528's, by keeping both sites' orphans after every promotion.
