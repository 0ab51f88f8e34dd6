# X528: a promotion deleted the contents of files that its own site had forgotten

- **Found by** a tester of the operator's tools.
- **Showed:** one server at the promoted site was stale, and its neighbour had lost its disk. The site's stores deleted intact copies of two-site files before any `node release`, and `salvage` failed for those with no other.
- **Cause:** M4's fix kept the promoted site's orphans only if the neighbour was silent.
- **Fix:** they are also kept if the site was in sync, or if the promoted journal stops short of where the sites parted.
- **Test:** `TestX528...`.
- **Cost:** after such a promotion both sites must be released.
