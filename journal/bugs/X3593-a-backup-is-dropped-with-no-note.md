# X3593. Of two restored backups, the newer is dropped with no note

- **Found by:** independent testing of the core's fixes.
- **Class:** loss.
- **Promise:** recovery.md: "The status tells of a dropped backup, and `twinfs node release` refuses".
- **Showed:** all metadata was lost. Friday's backup was restored on one server, and then Monday's on one at the other site, though the manual asks for one restore. The grid came up with Monday's tree.
  The status and `fsck` said nothing, and `node release` deleted the week's contents. Release 0.3.0 does the same.
- **Cause:** by reading, a server does not tell the others of its pending restore. Each sees only empty disks, so `Pending.Judge` accepts both. The later restore has the greater epoch, and replaces the other without `Overrule`.
- **Fix:** a server tells the others of its pending backup's last record. The one with the older backup gives way, and leaves its note.
- **Test:** `TestX3593OfTwoPendingRestoresTheOlderBackupGivesWay`.
- **Cost:** a new field in the gossip.
