# 173. The fixes of release 0.2.0, and what they cost

*2027-01-08.* This was the changelog's account at 8ccd8fbc, by round of testing. Its claim that saves were as quick as before was wrong:
the last fixes took flat-out saves from 16,429 a second (0f0cbb5) to 9,760, and from 11,207 to 4,754 in shared directories.

A review found 119 defects, and attacks on their fixes found more. [The journal](bugs/README.md) has each by its ID, with its cause, test and cost.
[The known issues](../docs/known-issues.md) lists those that are still open.

**Fixed: loss**
- `close`, `fsync` and `msync` vouch for the whole file, whoever wrote it, and no error ends in success (S10, S6, F4, F3, F12, F7). Dropped bytes are reported by the next `fsync`, as in Linux (F2, X20, X22, X23, X140, X143). Bytes that are read into a mapping are kept (F11).
- A single-site save is on two machines, also one that was in flight when a site was dropped (K2, S3, X135, X234).
- A change ends with its caller (K3, H1, X161). A job that has lost its lock changes no other file (X21, X141, X148).
- The gateways build first and destroy last, and refuse what they do not understand (G5, G13, H2, H3, H5, H6, H9, H10, X110).
- Commands refuse ambiguous paths, patterns and overlaps (T1 to T6, X101), and keep the last copies (S9). Promotions, restores, salvage, the trash and versions lose less (M4, T9, T10, T17, N5, X102, X103).
- Work that a mount has accepted waits, and is not dropped (L1 to L3, L6, O10, K4, F16, S4, N7, X81, X163).

**Fixed: wrong answers**
- The kernel's size and pages gave zeros, or nothing, for a file that had changed elsewhere (L7, F5, F14, F10, F13, F8, X1, X2, X201).
- Old state passed for current: after an election on old disks (M3), in renames (R2, R3), in locks (M1, O11), and at a cut-off or busy site (H8, K1, P8, O2). One generation could have two contents (K7).
- S3's listings and conditions (G9, G16, G17, H4, H11), pulls of a folder (G7), and restores, rollbacks and `sync` (T7, T8, T12 to T15).

**Fixed: security**
- A replaced server's key, shared and presigned links, erased bytes, `private` objects and narrow tokens (G1 to G4, G6, G12, K8, N9, T16, H7, X111, X211).
- Ways for a stranger, a local user, a user or the witness to stop the grid (N2, G8, N4, N6, M5, O13), or to use memory or stores beyond a limit (K5, K6, K9, S7, G10, G14, G15, N3).

**Fixed: hangs and refusals**
- Mounts that deadlocked (F1, L4, L5, F6, F15, S5), and reads that failed though a site had the file (M2, F17, P4, P7, O7).
- Busy servers, stores and links were taken for dead ones (O1, O3 to O6, O8, O12, P5).
- The grid mends itself with full stores, an unreadable segment, a dead mount, a changed key, or all of a site's stores dead (S1, S2, M6, O9, N1, T18, X61).

**What the fixes cost**
- *Speed.* `read` no longer uses the kernel's page cache, from Linux 6.6, and `--page-cache` has no effect. Reading a large file again is 7 times slower in reads of 1 MiB, and 70 times in reads of 4 KiB (L7). Saves are as quick as before, within [what was measured](170-benchmarks-up-to-0.2.0.md#what-the-fixes-cost).
  An `fsync` with nothing to save can take a commit (S6). Stores compute SHA-256 of every upload (K7). A read into a mapping waits for a save (F11). An inode takes 4 to 20 bytes more (X109).
- *Availability.* A cut-off site's gateways refuse listings, unless asked with `Twinfs-Stale: accept` or a key from `s3 key create --accept-stale` (H9). A writer's `close` or `fsync` with no primary in reach can give `EIO` (S10).
  A site whose stores, or whose metadata servers, share one machine takes no saves alone (K2, X135). `EROFS` can come 4 s later (O4). Some restarts wait for the other site (M3). A forced promotion ends every session (M1).
  A modified client can hold up its directory for a minute, and not 5 s (L2). A user can have 215,040 files open through one client (N7).
- *Behaviour.* S3's `private` makes private files, so **rclone needs `acl = bucket-owner-full-control`** to make others (K8, X112). `If-Modified-Since` is ignored by S3 (G16). Links to share follow no symbolic link (G1, G4).
  Commands refuse an empty path, a relative one on a mount, classes in patterns, and a source that overlaps its destination (T1, T2, T5, T6). The mount needs `/bin/sh` (L7).
- *Protocol and formats.* The protocol is 5, and still speaks 4; `internal/net/wire/version.go` lists what is new. Some fixes hold only once every node is upgraded. Release 0.1.0's disks open unchanged, and [the new keys and fields](../docs/formats.md) are ones that it ignores.

**Fixed after testers had tried those fixes**
- *Loss.* A failed write by AIO or `io_uring` cut off others' bytes (X551, X620). A job that had lost its lock could still write (X145, X223, X440, X560, X720). A move through a cut-off gateway deleted a newer version (X114, X460, X646).
  Old disks outvoted a late voter, and copies were then deleted (X530 to X532, X680). A promotion deleted what its own site had forgotten (X528, X581), and `fsync` vouched for what it gave up (X553, X623).
  A project's split cut its history short (X600, X702, X743). Also backups (X108, X422, X644), copies and deletes in the gateways (X320, X461, X524, X525, X601), `sync` (X700), one machine under two names (X134), and work that was accepted (X146, X162, X380, X400, X401).
- *Wrong answers.* Two mounts both won a rename (X521, X561, X562). A live directory was shown as empty (X522). A sole site's old disks were believed (X70, X123). Stores kept another history's numbers (X555).
  Also rollbacks (X107, X463, X642, X643), planted bytes (X132), callers that a mount cannot see (X203, X342, X441, X442, X621), mappings and appends (X340, X564, X603), and counts of links (X202, X443).
- *Security.* A replaced machine stayed trusted, and revocations went back in time (X230, X231, X550, X640). Ways round quotas (X133, X233), and a flood of questions (X520).
- *Refusals.* A crowd at a busy server (X260 to X262), a hung or ignored witness (X420, X421), a returning site (X480), a nearly full store (X235), `node remove` under a reader (X529, X580, X557), and X321, X363, X462, X523, X554, X602, X641, X645 and X701.

**What those cost**
- *Availability.* **A sole site takes no writes without the witness,** and if the witness dies or is cut off then, the other site's return does not end that (X70). Once both of a site's servers have restarted, an election waits for the witness (X531),
  and for a server that is down at the other site (X680). **After all four have restarted at once, all five voters must run** (X530). A lost one can start on an empty disk.
  After some promotions both sites must be released (X528, X581). `node remove` waits for readers (X529, X580).
- *Speed,* not measured. A single-site commit takes one or two round trips to the witness (X123). A Go `File` that reads fetches its whole layout at each `Sync` (X554). Killing a program that is in a change can take 4.5 s (X380). A blob has 60 more bytes of metadata (X132), and each rename a record where versions are kept (X643).
- *Behaviour.* After a flagged answer about a file, a gateway refuses that user's `DELETE` of it with 412, until they have read it afresh (X114, X460). A `COPY` of a tree that changes gets 409 (X320). A descriptor that saved before a promotion or a restore gets one `EIO` (X553).
  `backup --from` without a primary needs `--unguarded` (X108). Two like nodes on one machine must have one host name (X134). Once a project's history is half full, a file that is renamed very often gets `EDQUOT` (X643).
- *Protocol and formats.* Protocol 5 has more fields, and there are new keys and the files `successors` and `revocations`. Release 0.1.0's disks still open.

**Fixed after further testing**
- *Loss.* A small file that had been confirmed at both sites was moved to one (X903). A compacted file that was overwritten in many places could not be read (X904). Over a quota, an overwrite left the file empty (X900).
  Empty or old voters let a stale site take over (X912, X681, X534). Promotions deleted, or became ordinary elections (X740, X801). Versions and the trash kept too little (X901, X742).
  A promotion spliced two histories together (X950, X953), or was overruled by an older restore (X954). Five empty voters began a new grid over used stores (X951, X962). Release 0.1.0's witness undid two of these fixes (X955, X961, X963).
  A killed client's change undid a later one (X381, X975). Also callers that a mount cannot see (X552, X976, X721), WebDAV's headers (X910, X841), open files (X536, X861, X558, X974) and `node remove` (X911).
- *Wrong answers.* A stuck primary took every client's locks (X909). Accounts were old with no warning (X905). The trash denied files that it had (X906 to X908, X917). A change that readers had seen was called refused (X535, X916).
  Two promotions shared an epoch (X800). Also X527, X563, X913, X919, X971 and X972.
- *Security.* A restore or a promotion brought back revoked access keys and removed users (X361, X741).
- *Refusals.* X559, X842, X843, X902, X914, X915, X918, X970, X973 and X980 to X982, and X984. `go test ./...` ends in time, as the bugs' whole-grid tests now need `TWINFS_TEST_LONG=1` (X880).

**What those cost in turn**
- *Availability.* **After any two voters restart together, a two-site grid needs all five** (X681). **After three lose their disks at once, it needs `twinfs promote`** (X912).
  A true refusal after a failover of over 4 s is reported as `EIO` or 504 (X535, X916). A dead client's locks outlast a stuck primary (X909).
- *Operation.* **A restore or a promotion revokes every S3 access key** (X361). Both sites must be released after every promotion (X740), whose epoch has 13 digits (X800). To begin a grid afresh, its stores must be emptied too (X951).
- *Speed.* A change that another client's has overtaken takes a further round trip: two clients that saved one file made 176 and 188 saves, in place of 319 and 285 (X381). A client of 0.1.0 that contends for a file slows everyone on it to a few changes a second.
  The primary reads the directories above each change (X975). A command that reads from the stores takes two more commits (X536). A listing of the trash reads the whole grid's (X906).
- *Callers that a mount cannot see* get `EIO` from some real truncations (X552, X913, X971), and after any lock on that mount is lost (X721). They can get `ESTALE` after a race with another machine's rename (X527, X563, X972).
- *Protocol and formats.* Protocol 5 has more fields and calls, and there are new keys, which release 0.1.0 ignores. Its disks still open.

**Fixed after a third round of testing**
- *Loss.* `mv` out of a mount at a cut-off site deleted what it had not copied (X1100, X1103). rclone deleted the old file after a failed upload (X1082). An S3 request with an empty version id acted on the object (X1094).
  Old and empty voters had a newer history's files deleted (X960, X956). Stores were removed under a reader or a long write (X977, X1020 to X1022, X1121, X1123). A killed program's late stores overwrote the next holder of its lock (X1126). Also X983, X1081 and X1098.
- *Wrong answers.* A flagged read undid a confirmed rename (X1097, X1161). A restore that failed had replaced the file (X1080, X1165). `tail -f` doubled and missed lines (X1087, X1122, X1162, X1163). A killed program's lock went before its stores were saved (X1120).
  A killed client's late change took a path from under a save (X979, X1060, X1090). A directory was locked twice (X1084, X1101). Also X820, X952, X1003 and X1062.
- *Security.* A restore or a promotion revived users' credentials (X840). A removed issuer stayed trusted (X1089). A link passed a project's limit (X1083).
- *Refusals.* X978, X1002, X1041, X1042, X1088, X1091, X1093, X1095, X1104, X1106, X1124, X1127 and X1140.

**What those cost**
- *Operation.* **A restore or a forced promotion revokes the credential of every user and centre.** Until `credential renew` or a new login they can neither read nor save, and links to share end (X840).
  **A new grid has no primary until all its stores run** (X952). A killed download or upload can delay `node remove` for ten minutes (X977, X1121).
- *Availability.* Some restarts beside an empty disk wait for the other site, or need `promote` (X960, X956). A process that has had flagged answers gets `EIO` from removing what they may have hidden (X1100).
  A cut-off site that has lost its copy of a file gives `EIO`, and not an older generation (X1097).
- *Speed.* Reading a mount's own unsaved appends takes a round trip or two (X1087), and up to 1.2 s if two mounts do so through mappings (X1162). An unlock can wait for its user's other mapped files (X1126). Moving a directory, and saves by those who have lately looked at it or at over 64 others, can take one more: 85 ms for 42, on a link of 40 ms (X979, X1060).
  A command's first read takes one more commit (X1021).
- *Behaviour.* Removing `security.capability` on a mount gives `EOPNOTSUPP` (X983). The gateway refuses rclone's first `DELETE` of a file that it has failed to upload (X1082).
- *Protocol and formats.* Protocol 5 has more fields. Each store has a new file, `milestone`, and there are two new keys. Release 0.1.0 ignores them, and its disks still open.

**Fixed after a fourth**
- *Loss.* rclone and `aws s3 sync` deleted or replaced files through a link to a directory (X1300, X1301, X1441), and `rclone move` onto links to its source deleted it (X1425, in part). A slow upload, or a tree's `DELETE`, went on in a directory that had been renamed (X1302, X1360).
  Changing an S3 object's metadata cut its writers off from the file (X1361, X1430, X1431). `trash` and `versions` acted on the wrong file past a link (X1262, X1340, X1341). `salvage` left out a history (X1342, X1263).
  After a cut had healed, an open file kept a save that was never committed, and could write it over a confirmed one (X1324, X1380, X1381, X1452). A long write's unsaved parts were not repaired (X1323, X1450).
  Beside release 0.1.0: upgraded stores keep the files that its voters forget (X1004, in part), and `node remove` waits for its clients (X1121). Also X1421 and X1422, in state transfers.
- *Wrong answers.* Flagged reads undid renames and saves (X1320 to X1322). A given-up history's ETags still matched, and a mount went on showing its contents (X1410, X1480). An unlock did not save what had been written under it to other files (X1280, X1400).
  A `chmod` was lost beside an overwrite, or undone by clearing set-ID bits (X1304, X1473, X1402). A restore was made in part (X1125, X1440), or gave an older file (X1411, X1412, X1471, X1481).
  Also X1044, X1141, X1241, X1261, X1343, X1344, X1362, X1363, X1365, X1367, X1413, X1423, X1442, X1460, X1461 and X1472.
- *Security.* A withdrawn link to share went on working, or was revived from a copy (X1303, X1345). A restore or a promotion revived administrators' credentials (X1061).
- *Refusals.* Saves failed while no new connection reached running stores (X1220, X1221, X1451). A site with small stores never caught up (X1420). A flagged reader of a file that was never committed goes on after the heal (X1490). Also X1281, X1283, X1364, X1366, X1403, X1453 and X1455.

**What those cost**
- *Operation.* **A restore or a forced promotion also revokes administrators' credentials,** but for `admin/admin`'s and the promoter's (X1061), and ends every older ETag that is not a digest (X1410).
  `node remove` under a primary of 0.1.0 needs `--force` (X1121).
- *Behaviour.* **The gateways refuse to delete or replace anything through a link to a directory** (X1300, X1301). A private copy of another user's S3 object onto itself is refused (X1431).
  rclone may not delete a file in a run that has listed a link to it (X1454).
  A `chmod` beside constant overwrites can give `ESTALE` (X1443). `find` refuses a `-path` that no printed path could match (X1343). Only gateways see the marks of links to share (X1345).
- *Availability.* An unlock waits for the saves of files that were written under the lock, and at a quota or the start of a cut these can fail (X1280, X1401). More flagged reads give `EIO` (X1320, X1321).
  Behind a firewall that drops the stores' ports, calls fail only after two minutes (X1220). A `stat` of a file with unsaved appends can wait as a read does (X1363). An upload that ends while its gateway is cut off is refused a few seconds sooner (X1441).
- *Speed.* Moving a directory meets every change below its old parent: on a link of 40 ms, such moves took 61 ms for 44, and a tenth of the saves there over 83 ms for 48 (X1141). Uploads take a few more look-ups (X1302, X1441).
  After a site returns, unsaved uploads share the link with repair (X1323).
- *Protocol and formats.* Protocol 5 has more fields. Checkpoints have a second form of name, former entries a third ending, and overwritten files a new key. Release 0.1.0's disks still open.

**Before that review**
- On a very slow link, a `--write-behind` mount could fail concurrent creates and saves in one directory with `EBUSY`.
- A primary that had been frozen for about a second and a half could drop the other site as silent.
- Reads failed with `EIO` when hundreds of clients connected to the same stores at once. A client that a store turns away now backs off, and its reads wait. One that only times out can still get `EIO`.
- After a failover, the log could say that a store lacks copies, when it had only deleted them as it was told to.
- A mount no longer fills its cache with answers about files that have since been changed or removed.
- Repair and catching up no longer flood a link that has become much slower.
- A file could be left with one running copy, though it was counted as having two, if a store died in the 3 s before the second copy was made.
- A modified client could fill the memory of a store or a metadata server, and break other users' uploads, by padding its requests.
- On a mount, a `stat` that the end of a cut overtook could give an old answer with no flag, and an open that creates could fail with `ESTALE`.
- Saves pause less after a store loses power and returns, and when a metadata server's disk hangs just after others were slow.
- `fsync` of a directory in `.twinfs-versions` gave `EIO`, and a `close` or `fsync` of a file there did not wait for what was written behind.
- In the Go client, errors and answers with no `Info` were not flagged if only the way to them had been stale.
- `twinfs unmount`, and `umount` through the package's new helper, wait until what was written behind is safe, and fail if it is not. `twinfs up` fails likewise as it stops.
- A WebDAV `COPY` or `MOVE` of a symbolic link onto what it led to, or onto a directory above that, deleted the contents. It is refused.
- An S3 key that was made at a centre worked again if its user was put back on the map, or given another number. So did one whose maker was revoked, a year after that credential expired.
- An S3 listing could come back short, with no error, if its key was revoked meanwhile. One of a very deep tree could fill the gateway's memory, and is refused.
- Deleting the last S3 key in a directory no longer removes one that has been given a mode, an ACL or a project. The next key made it again without them.
- Thousands of busy clients are less likely to cost a metadata server the write lease. Other reads do not wait behind listings.
- A site that was cut off while it caught up could give a flagged answer from before a save or a removal that it had taken part in.
- A multipart upload could be confirmed with its contents at one site, if the other returned at that moment.
- A client that had been given a directory to write behind in could keep all others out of it.
- A mount that adds files to a large directory of its own no longer asks a server about each name. From a centre, or from a site
  whose servers had died, that had held it to about 90 files a second in each directory.
- A site that was cut off while it caught up could show a file that had been replaced, by a rename that the site took part in.
  It could likewise show a file that had been removed, or a mode, owner or `mtime` that had been changed.
  And a name could show the later contents of a file that had been moved away from it.
- A modified client could keep a file's other writers waiting for ever. They now wait a minute for it at most.
- A read that spanned more than 64 unsaved writes to a fragmented file could fail with `EIO`.
- `mount -o remount,ro` makes a mount read-only. It was refused.
- A WebDAV `MOVE` between two hard links of one file is refused, as is a third-party pull of a directory. A link to share stays ended if its file is renamed back.
