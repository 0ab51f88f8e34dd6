# X3450. A site's brief return leaves a file's small first part on one store

- **Found by:** independent testing of the core.
- **Class:** loss.
- **Promise:** repair.md: "Each part of it stays on two machines there until all of it has crossed."
- **Showed:** a file got 4 KiB just before a site died, and 40 MiB in the outage, with a confirmed `close`. The site returned, and was lost again before the large part had crossed.
  The small part was then on one store, and that store's loss lost the file. If the small part is saved in the outage, it keeps both copies.
- **Cause:** the case of Y22 for inline bytes. Those of a two-site save stay inline for the whole outage, and `whole` counts them as safe. At the return they are destaged to one store at each site:
  `destaged` does not ask `soleSite`, and `QueueEntry.Lacks` ignores `doubled` for an inline blob.
- **Fix:** inline bytes count as two copies at each site. Where the rest of the file is only at one, repair makes two there, and the bytes go only for both.
- **Test:** `TestX3450InlineBytesOfASingleSiteFileGoOnlyForTwoCopiesThere`.
