# The journal

Why twinfs is as it is: one entry for each decision, with the options, the numbers and the wrong guesses. An entry
records what was known when it was written, and a paragraph marked **Later** says what has changed since.
[docs/architecture.md](../docs/architecture.md) describes the system as it is now.

Read that first: entries use its words, and those of [the glossary](../docs/glossary.md), without defining them again.
Entries are numbered in the order in which they were begun. [Bugs](bugs/README.md) have a folder of their own.
"The journal" inside an entry means the metadata servers' stream of records, not this folder.

## Agreement and failover

- [8. Raft for voters that cannot trust their disks](008-membership-on-raft.md). Raft with no standing leader and no timers, for voters that cannot trust their disks.
- [7. Who may become primary](007-promotion.md). Only the server with the newest journal becomes primary.
- [69. Split brain: preventing it, and keeping both histories when that fails](069-split-brain.md). An empty witness vouches for nobody, and a split brain stops the grid until an operator chooses.
- [135. The stores remember the membership](135-the-stores-remember.md). Old disks are found out by the stores, at no cost to a failover; and orphans wait 30 days.
- [219. A site still cannot rejoin without the witness](219-no-rejoin-without-the-witness.md). Restoring one site would then be enough for a wrong answer.
- [175. Attacking the keepers](175-attacking-the-keepers.md). No second writer; two needless read-only spells; what slow stores cost a failover.
- [6. The journal carries keys and values, not operations](006-physical-records.md). The journal carries keys and values, not operations.
- [38. The journal crosses the link twice](038-journal-crosses-twice.md). Each far server gets its own stream, since a relay saved 12% of the bytes and no time.
- [9. Stale reads: what a server without a lease shows](009-stale-reads.md). A server without a lease shows even its uncommitted records, flagged as stale. Flagged reads do not go backwards while the better server restarts.
- [67. Checkpoints for stale reads during catch-up](067-checkpoints-for-stale-reads.md). A site that is cut off again while it catches up serves the generations that it has.
- [63. A change must not rest on a stale look-up](063-changes-after-stale-look-ups.md). A path that was followed during a cut led a change to the wrong file once it healed.
- [120. The last try, and the flag after a heal](120-the-last-try-and-the-flag.md). Why a thread's flag is kept for a second, and why any `ESTALE` makes the next try the last.
- [42. Telling a disk that hangs from disks that are busy](042-hung-metadata-disks.md). Empty records tell one hung disk from several busy ones.
- [47. Forced single-site mode, for a site with no stores](047-forced-single-site-mode.md). Only an operator, never a time-out, drops a site whose stores have all died.
- [48. Single-site marks follow the save's record](048-single-site-marks.md). A save that is in flight when a site is dropped is never reported as being at both.
- [61. A grant or a short-lived certificate names the clock that it ends by](061-expiry-by-steady-clocks.md). Grants, passes and the trash do not go by one machine's time of day.
- [12. Keeping a client's changes in order through a failover](012-ordering-through-failover.md). A client's changes keep their order through a failover.
- [62. Request deadlines: a change that was given up must not arrive later](062-request-deadlines.md). A save that failed in a cut could overwrite a later one when the cut healed.
- [77. Locks expire before sessions](077-locks-expire-before-sessions.md). A long cut takes a client's locks, but not its open files.
- [99. Freeing waits for every client's report](099-freeing-waits-for-reports.md). A removed file is kept until every client has said whether it has it open.
- [74. Pauses around a cut: TCP's retransmission back-off, and a flapping path](074-pauses-after-a-heal.md). TCP's back-off outlasted a cut, and a glimpse of the primary restarted a client's wait.
- [75. Slow restarts: a cache that was cleared before it was used](075-slow-restarts.md). A metadata server cleared its whole row cache before it answered.
- [88. Elections on slow disks](088-elections-on-slow-disks.md). Candidates started their own and each other's elections over, and there was never a primary.
- [11. Exactly-once retries: remembering outcomes without deleting them](011-exactly-once-retries.md). A retried change happens once, with nothing to delete afterwards.

## A fast save

- [44. Inline data: small contents in the journal, admission control and destaging](044-inline-data.md). Small files' contents go in the journal, which saves a round trip, while that is affordable. What made that cheap, and a limit that learns what the disks can take. Three ways in which small files could stay in the journal.
- [95. The stores send their receipts straight to the primary](095-receipts-go-to-the-primary.md). From the far site, a save of up to 256 KiB takes one round trip without the journal.
- [96. Staged saves were measured, and not kept](096-staged-saves.md). A parallel commit spares the disks and the link, but small saves are slower, so it was not kept.
- [51. Thread wake-ups, and how many processors to use](051-thread-wake-ups.md). One reader for the kernel's calls, and no more processors than the load needs. A goroutine waiting in the kernel held up all the others.
- [97. A save's latency, stage by stage](097-save-latency-by-stage.md). Each save's time by stage, the bottlenecks that it showed, and more readers under a backlog.
- [106. The cost of a save](106-the-cost-of-a-save.md). Raw system calls, huge pages and a lazily sorted overlay, and what still limits the number.
- [59. Four stalls that each happened once, and set a run's p99](059-one-off-stalls.md). Four things that happened once in a run, and set its p99.
- [37. Asynchronous creates without a lease](037-asynchronous-creates.md) (superseded). The mount answers plain creates, and look-ups in directories that it made. An open that loses its name to a link cannot lose twice.
- [32. Leases on paths](032-path-leases.md) (superseded). Mounts could remember the way to a directory; superseded by the next.
- [84. Callbacks under a cache lease](084-cache-leases.md). Callbacks under a cache lease, for names, attributes, listings and rights.
- [90. A file with several writers](090-range-leases.md). Overlapping writes of several mounts take effect in the order of their calls.
- [94. Stores through mappings keep their place among other mounts' writes](094-mapping-leases.md). So do stores through mappings, as the kernel has pages only under a lease.
- [93. The far site learns of a commit by itself](093-far-site-commits.md). A change takes one round trip from either site.
- [103. A new file's attributes wait for its close](103-attributes-wait-for-close.md). Under a hold, the mode and times of a new file go with its save, so `tar` pays two round trips and not five.
- [83. Exclusive leases on directories](083-directory-leases.md). A mount that is alone in filling a directory commits each file with its first save.
- [124. Listing a held directory](124-listing-a-held-directory.md). Why mounts at a dead site stayed slow, and how a holder learns the names of a large directory.
- [125. Measuring the goals for saves](125-measuring-the-goals-for-saves.md). Where the slowest saves wait, and what is slower than it was.
- [145. One table of operations](145-one-table-of-operations.md). What a request reads, writes and may be cached as is said once.
- [146. One directory lease](146-one-directory-lease.md). Holds and delegations are two scopes of one lease in the client, which is a state machine with transcripts.
- [144. The waiter pays](144-the-waiter-pays.md). A live holder's answered work is never dropped; whoever waits gets `EBUSY`, and an administrator can evict.
- [105. Write-behind](105-write-behind.md). A mount that asks for it answers `mkdir`, `rename` and `unlink` at once, under a delegation.
- [121. Unmounting as a barrier](121-unmounting.md). The kernel does not wait, so a helper of `umount` does.
- [87. A review and an audit of the leases](087-audit-of-leases.md). What a second reading of leases, holds and creates found. Warm mounts recorded through faults, four bugs that only reading found, and what is still open.
- [82. Creating outside the directory's lock](082-creating-outside-the-lock.md). MKNOD and OPEN in place of CREATE, for directories that many are filling.
- [53. Which calls of cp, tar and rsync wait for a commit](053-calls-that-must-commit.md). What `cp`, `tar` and `rsync` wait for, call by call.
- [13. Write buffers: how a client keeps what is written but not saved](013-write-buffers.md). Layers of edits over a log that streams to the stores.

## Metadata

- [10. What an inode and a directory are made of](010-inodes-and-directories.md). A directory is two keys, and a name is in its inode.
- [25. Extents: pages, compaction by tiers, and a B+tree](025-extents.md). Extents in pages, and compaction by tiers. A truncation of any size reads a few pages, and the rest is released in steps.
- [40. Counting usage, and keeping deleted files](040-quotas-and-trash.md). Usage is counted in each change's own transaction.
- [113. Earlier versions](113-earlier-versions.md). A version is a copy of the root of a file's extents, and only what ends is recorded.
- [140. The safety net](140-the-safety-net.md). A removal that follows a stale read cannot be refused, so the bytes are kept: which, for how long, and at whose cost.
- [174. Attacking the safety net](174-attacking-the-safety-net.md). A restart emptied it, a short trash cut it short, and a symbolic link got round it.
- [183. An absence in which links changed](183-rerouted-absences.md). Then any file may have been missed, and the net keeps them all.
- [15. Cheap syncs, and telling a torn tail from damage](015-journal-segments.md). Cheap syncs, and telling a torn tail from damage.
- [55. Batched look-ups, from all four servers](055-batched-look-ups.md). What limited the rate of look-ups, with four servers on one machine.
- [16. A multi-version overlay for records that Pebble does not have yet](016-multi-version-overlay.md). Reading records that are in memory, and not yet in the key-value store.
- [14. Catching up when the journal no longer reaches](014-index-of-changed-keys.md). Catching up when the journal no longer reaches.
- [58. A site's two servers share one snapshot](058-snapshot-transfer.md). A returning site's two servers share one compressed transfer.
- [57. A namespace larger than memory](057-a-namespace-larger-than-memory.md). Memory, queued reads, a slow restart and costly look-ups, at 100 million files.

## Contents and repair

- [19. The packs are the store's log](019-packs-are-the-log.md). One sync makes a group of copies and their index entries durable.
- [76. Corruption tests: damaging each kind of file in turn](076-corruption-tests.md). Each kind of file on each kind of node is damaged in turn; why metadata needs a scrub too.
- [17. A store names its copies by serial](017-copies-are-named-by-serial.md). Every upload is a copy of its own.
- [24. Inventories, and when a copy may be deleted](024-inventories-and-deletion.md). An unused upload is deleted only once it can no longer be committed. Which copies exist is measured, not inferred; incarnations, orphans, and the one test for deletion.
- [118. Inline bytes wait for the stores' answers](118-inline-bytes-wait-for-answers.md). A receipt says that a copy was made, and not that its store still runs.
- [79. A close after an earlier save](079-a-close-after-an-earlier-save.md). A close with nothing left to save still vouches for both copies.
- [26. The replication queue](026-replication-queue.md). Missing copies are listed as they arise, never found by a scan.
- [18. Telling a hung store from a slow one](018-hung-stores-and-slow-links.md). Uploads have no deadline, and the store is watched instead.
- [54. The throughput of one large file](054-large-file-throughput.md). Five bottlenecks at about the same rate, and writing past the page cache.
- [20. Reading ahead, and files that were written at random](020-read-ahead.md). Three caches, because of files that were written at random.

## The mount

- [73. Only written bytes wait for a save](073-only-written-bytes-wait.md). MPI jobs lost data to what the mount put off, so it puts off nothing else.
- [72. Only the changed bytes of a mapped page are saved](072-mapped-pages.md). Only the bytes of a page that a program changed are saved, merged at the client.
- [71. A lock must not outlive the close that freed it](071-lock-release-on-close.md). A lock outlived the `close` that freed it.
- [21. Reads and writes bypass the page cache](021-direct-io.md) (superseded). Reads and writes bypass the page cache.
- [149. Only a writer's own call drops its bytes](149-only-a-writer-drops-its-bytes.md). Any other save that fails is kept, and sent again under the same number.
- [150. What a stat showed is what is saved](150-shown-times.md). A stat dates unsaved work by the primary's clock.
- [151. Background saves](151-background-saves.md). Bytes that extend a file, with no version and no repair.
- [152. An append is shown once it is saved](152-appends-are-shown-once-saved.md). And its lease changes hands only between two calls.
- [154. The page cache returns](154-the-page-cache-returns.md). Which descriptors use it, and what that costs those that write.
- [155. Callers that cannot be seen](155-callers-that-cannot-be-seen.md). They are refused by default, and a FIFO is kept from a call that could open it.
- [156. Rooms in the mount](156-rooms-in-the-mount.md). Handlers, trees, and rules with no I/O. It did not get smaller.
- [157. What FUSE withholds](157-what-fuse-withholds.md). Why each remaining caveat is not the mount's to cure.
- [159. Inode numbers that survive narrowing](159-inode-numbers.md). Ranges are spread by the golden ratio; why numbers are not handed out densely.
- [158. Outside suites](158-outside-suites.md). pjdfstest, xfstests, IOR and fsx, on earlier builds.
- [23. Which flush is the close](023-which-flush-is-the-close.md) (superseded). A shell's `>` must not publish an empty file.
- [22. Permissions in the mount: what the servers check, and what the kernel skips](022-permissions-in-the-mount.md). Servers check permissions, and the kernel does not. Watches on closed directories, and what is planted in sticky ones.
- [91. One cache of contents, and the kernel's pages](091-content-cache.md). Contents in memory, on a local disk and in the kernel's pages.
- [92. The kernel still caches no names and no attributes](092-kernel-caches.md). Caching names in the kernel halves some times, and is not sound.
- [41. Three things that a mount must not reuse](041-what-a-mount-may-reuse.md) (superseded). Three shortcuts that gave wrong answers.
- [65. Saves grew slower as a mount grew older](065-forgetting-inodes.md). Saves slowed as the kernel kept every inode, so the mount asks it to forget.
- [123. An hour of saves and removals, and 220 million files](123-an-hour-and-220-million-files.md). Dead answers filled the cache of a mount; the long runs of earlier builds.

## The network, and scale

- [39. Pacing the link: one budget for each site, or each store by itself](039-pacing-the-link.md). A coordinator at each site, against each store pacing itself; no compression.
- [56. Tail latency on a full link](056-tails-on-a-full-link.md). Why a few saves were slow while large uploads or repair filled the link.
- [66. The link on eight cores, with real packets and with loss](066-pacing-with-real-packets.md). Storms and catch-ups with and without pacing, over real packets and at 1% loss.
- [119. A window for the grid's own traffic on the link](119-a-window-for-background-traffic.md). A rate alone let repair queue a minute of bytes on a link that had slowed.
- [3. Connections: noticing silence, and what made gRPC faster](003-connections.md). Noticing silence, and what made gRPC faster.
- [33. Ten thousand clients: handshakes, idle connections and starved leases](033-ten-thousand-clients.md). Ten thousand handshakes caused failovers. Write buffers starved the lease; and a gate that was not kept.
- [127. A crowd of caching clients must not cost the lease](127-a-crowd-and-the-lease.md). Go's run queue, keep-alives and listings turned overload into failovers.
- [217. Load never moves the lease](217-load-never-moves-the-lease.md). Lean listings, waiting for a slow primary, and a short run queue. Ten thousand clients cause no further failover, but saves still pause for too long.
- [218. A limping server steps aside](218-limping-servers.md). How a limp is told from load, and why it never costs a site.
- [60. Two hundred stores on one machine](060-many-stores-on-one-machine.md). Idle ticks, spare threads and fresh pages.
- [52. Listing, choosing and redialling among many stores](052-choosing-stores.md). Clients get only what has changed, and write to a few stores each. A client asks three stores before a large upload, since chance alone cost a quarter of the throughput. Channels to stores that refuse take turns, so a thousand cost little more than a few.
- [45. Loading a hundred million files](045-namespace-generator.md). Filling a grid with a hundred million files, for benchmarks.

## Access

- [109. S3: access keys, and one binary](109-s3-access-keys.md). An S3 gateway holds no secrets, and is in the one binary.
- [108. Multipart uploads](108-multipart-uploads.md). Parts are appended to a file with no name, and joined by giving its extents new offsets.
- [35. Tokens are exchanged for short-lived certificates](035-short-lived-certificates.md). A token is exchanged for a short-lived certificate.
- [78. Commands go through the mount](078-commands-through-the-mount.md). A deployment starts closed, and a centre's users need no credential.
- [107. Following a directory](107-following-a-directory.md). 40,000 accounts follow LDAP by their entries' ids, one small change each.
- [161. Part of a directory must not pass for the whole](161-part-of-a-directory.md). Referrals, ranges and stalls, and why LDAP's unknown members are only named.
- [160. Identities that one side lacks](160-stand-ins-and-imports.md). Stand-ins at a centre, and which numbers a copy carries.
- [110. Default and soft quotas](110-default-and-soft-quotas.md). Defaults are read and not copied, and a grace time starts in the transaction that passes the limit.
- [43. One account cannot exhaust a server](043-per-account-limits.md). One account cannot exhaust a server.
- [49. Space outside quotas](049-space-outside-quotas.md). Unsaved uploads, old generations of open files and a mount's spool count against a user.
- [36. The WebDAV library only writes the XML](036-webdav-only-for-xml.md). The WebDAV library's handler would have broken promises.
- [600. A real OpenID provider](600-a-real-openid-provider.md). Glewlwyd demanded a nonce.

## Operating

- [1. `twinfs status`: whom it asks, and how it stays true](001-status.md). `twinfs status` asks every metadata server. What `twinfs status` says of saves and remedies is computed, and tested against the protocol.
- [68. Every connection agrees on a version](068-protocol-versions.md). Every connection agrees on a version in its TLS handshake, and `status` shows who is refused.
- [130. Retiring a protocol](130-retiring-a-protocol.md). One gate for all that the last release would misread.
- [760. Upgrading to 0.5.0](760-upgrading-to-0.5.0.md). Busy grids of two older builds, and the disks of six.
- [131. Passes](131-passes.md). A layout says what may be read, in place of a grant that says what may not.
- [132. Changing the seal key](132-changing-the-seal-key.md). Three steps, in the credentials' files.
- [31. Monitoring a grid without slowing it](031-monitoring.md). Metrics, the console and the audit log.
- [50. Following the guide to the letter](050-testing-the-deployment-guide.md). What fresh machines and a real systemd found wrong.
- [29. A voter is replaced through the configuration, and not through the membership](029-replacing-a-voter.md). A metadata server or witness is replaced through the configuration, since there may be no majority.
- [28. fsck compares the servers at one record, and runs on a server](028-fsck-at-one-record.md). Comparing four busy servers without stopping them.
- [30. What salvage compares, and why a restore starts a new history](030-salvage-and-restore.md). Finding the files that a forced promotion gave up, and why a restore starts a new history.
- [2. Copying trees: resuming, and what is kept](002-tree-copy.md). `twinfs cp` keeps no state, yet resumes. `cp -a` and `sync` lose nothing in silence, and resume only their own work.
- [112. The file browser](112-the-file-browser.md). One static page, tokens in cookies, and how a person gets to see a stale flag.
- [111. Links to share](111-share-links.md). A link is its maker's right to read one path, judged afresh at each request.
- [104. Third-party copy, and the grids' tools](104-third-party-copy.md). WLCG's pull and push, kept to the operator's hosts; why davix got 400.
- [102. Who may record a digest](102-who-may-record-a-digest.md). Checksums live in the inode, go with their generation, and only a gateway's word is taken.
- [70. A whole-file put makes a new file](070-a-put-makes-a-new-file.md). A PUT replaces the name, and inherits who may use the file.

## The code

- [116. The usual names, and what made the code longer](116-names-and-size.md). Renaming by script, two newcomers' trials, and why the program is two thirds longer.

## Testing

- [27. Checking histories: one table of faults, one client adapter, two checkers](027-history-checkers.md). How `twinfs check` judges what clients saw: plain rules, then a linearizability search. One table of faults, one client adapter and two checkers, and where each check of the old four went.
- [89. An audit of failing disks and of limits](089-audit-of-disks-and-limits.md). An independent record of clients through failing disks, and a review of the changed fault tests.
- [100. Auditing one round trip from either site](100-auditing-one-round-trip.md). Far replies recorded through faults, and a returning site that a busy grid never let back in.
- [117. The last audit before the first release](117-last-audit.md). Both kinds of mount, the gateways, S3 and versions, recorded together through faults. Later: the audit after that release, and the wrong flagged read that it found.
- [182. Auditing the changes since release 0.2.0](182-auditing-after-0.2.0.md). New promises, an upgrade under load, and what the record showed.
- [81. Differential testing against a local disk](081-differential-testing.md). Random calls on several mounts find the old mount's wrong answers within 48 cases, and found three in the new.
- [64. What random faults missed](064-what-random-faults-missed.md). Fifty million calls had shown no loss; stricter judges and reading then found many.
- [80. A broken invariant stops one server, or one request](080-broken-invariants.md). Servers check themselves, and one bug must not stop all four in turn.
- [98. Deterministic simulation of the whole grid](098-deterministic-simulation.md). The real servers and clients under a seeded scheduler; what it found, and what it has not.
- [128. The last failing seeds](128-the-last-failing-seeds.md). What each turned out to be, in the system or in the judge.
- [34. Mutation testing: removing guards to see that the checks can fail](034-mutation-testing.md). Guards removed one at a time, to see that the checks can fail.
- [86. A review of the stores, the catalog and repair](086-review-of-stores.md). Six bugs that random faults of disks had missed, most of them an old record undoing a new one.
- [114. Attacking the gateways](114-attacking-the-gateways.md). Two ways back in after a revocation, a trailer that filled memory, and bad input that changed things.
- [115. Attacking earlier versions, the account sync and the commands](115-attacking-versions-and-accounts.md). Ways to destroy versions, pass a quota or publish old contents, no restores with a site down, and a sync that locked everyone out.
- [85. Checking the fault tests that were changed](085-checking-changed-fault-tests.md). Which changes to fault tests lost strictness, and how it was restored.
- [101. Benchmarks of earlier builds, and why they missed](101-earlier-benchmarks.md). One command now makes the published figures; the older series, and why they missed.
- [164. Lost paths, storeless sites, and room for a copy](164-lost-paths-and-room.md). When a client blames its path; handing a finding to the next primary; booking room.
- [165. A gateway does what it accepts, or refuses](165-what-a-gateway-accepts.md). Headers, directories and locks; how each caveat ended.
- [122. A thousand nodes](122-a-thousand-nodes.md). No wrong answers at size, but overloaded stores looked dead; and the large runs of earlier builds.
- [4. The emulated link is a TCP relay](004-emulated-link.md). The lab's link is a TCP relay; what that gets wrong.
- [5. How `twinfs up` keeps its processes and ports](005-lab-processes.md). How `twinfs up` keeps its processes and ports.
- [46. Tests on two processors](046-tests-on-two-processors.md). Most of the time goes on compiling.
- [169. An attempt at a quicker CI, and what ending the known bugs cost](169-a-quicker-ci-and-what-the-fixes-cost.md). Overlapping steps gained nothing overall; the fixes cost no speed.
- [170. Benchmarks up to release 0.2.0](170-benchmarks-up-to-0.2.0.md). Every published figure of the earlier builds, with the goals that they missed. [Their data](results/summary.md).
- [171. Runs at scale up to release 0.2.0](171-runs-at-scale-up-to-0.2.0.md). A thousand nodes, 220 million files and an hour's soak, in full.
- [172. Checks and audits up to release 0.2.0](172-checks-up-to-0.2.0.md). Each audit's seeds and outcome, and what each found and missed.
- [173. The fixes of release 0.2.0, and what they cost](173-what-the-fixes-of-0.2.0-cost.md). By round of testing.
- [176. Reads bypass the page cache again](176-reads-bypass-the-page-cache-again.md). False zeros beside a truncation, and the cures that failed.
- [186. What left the operators' manual](186-what-left-the-operators-manual.md). Rehearsals of each fault, past measurements of repair, and fine points for implementers.
- [185. Fine points that left the manual](185-fine-points.md). The exact rules behind the users' pages, and a run of Ceph's S3 tests.
- [200. Stores, new files and refused retries are kept too](200-kept-stores-and-creations.md). Whoever waits goes on at a setback, as after a lapse.
- [201. Bundles](201-bundles.md). Small puts share their work, and a crowd at the far site keeps its bytes out of the journal.
- [229. A way round a cut path](229-a-way-round-a-cut-path.md). A follower forwards the connection of a client that has lost the primary's site.
- [223. Write-behind for one tree, and quick commands with no credential](223-write-behind-for-one-tree.md). Where the choice is kept, and how bytes cross the mount's socket.
- [224. Watches](224-watches.md). A mount's own changes keep its answers; and what shared directories would need.
- [210. A change's rules as a pure function of a snapshot](210-rules-as-pure-functions.md). Claims, differences, and a guard on what a save costs.
- [211. Rules on all cores, and each followed directory named once](211-rules-on-all-cores.md). What each gained, and what still runs in turn.
- [190. No size grows over padding](190-no-size-grows-over-padding.md). False zeros in the page cache end, and a read gives way to a write with `EINTR`.
- [191. Pages outlive a close](191-pages-outlive-a-close.md). Only for those who use the page cache anyway; caching every reader was measured and rejected.
- [195. Mapped pages are dropped only when they change](195-pages-are-dropped-only-when-they-change.md). A child's `sync_file_range`, leases that yield ranges, and why retrieved pages cannot be trusted.
- [230. Threads that fsync one file](230-threads-that-fsync-one-file.md). The kernel's lock on the inode keeps them from sharing a commit.
- [231. Commits from a centre](231-commits-from-a-centre.md). A client names its session to a far server in advance, and saves half a trip.
- [196. Fetching ahead by stride and down a tree, into a cache that fits](196-fetching-ahead.md). And what still waits: Python's first start, and mappings.
- [232. Middling saves](232-middling-saves.md). Up to 8 MiB, a save travels while its bytes do; a centre's 2 MiB falls from 6.9 trips to 3.7.
- [205. Lending directories' names to the kernel](205-lending-directories-names.md). Short terms that a recall waits out, and why a pause still defeats them.
- [236. Auditing detours, limps and the quicker saves](236-auditing-detours-limps-and-speed.md). The promise check on new seeds, with a stricter judge.
- [238. Speed beside 0.2.0](238-speed-beside-0.2.0.md). Every run, and the goals that are still missed.
- [240. Snapshots](240-snapshots.md). Stamps and images, with no migration and no counter that every change reads.
- [245. Snapshots through every way in](245-snapshots-through-every-way-in.md). The servers resolve the names; whatever goes by inode must tell then from now.
- [246. Go, the commands and the gateways, from a centre](246-go-and-the-gateways-from-a-centre.md). A small put from Go falls from 10 trips to 3.4; HTTP/2 had too small a window.
- [249. A relay that cannot read](249-a-relay-that-cannot-read.md). Forwarding for a centre, and a cache of blocks whose keys come from the layout's pass.
- [250. Saves ahead of a crowd](250-saves-ahead-of-a-crowd.md).
- [253. Where a save's processor time and its tail go](253-where-a-save-goes.md). The budget by process, and a site's death at the full rate.
- [254. The servers' share of a save](254-the-servers-share-of-a-save.md). Later bundles, vacancies and a cheaper applier, with no new format.
- [259. Filling a new store](259-filling-a-new-store.md). From its own site, through the deletion queue, and never past three quarters.
- [260. Striping a stream, and reading further ahead](260-striping-a-stream.md). No spool; the goals for speed are not shown.
- [261. Middling saves in the journal were built, and not kept](261-middling-saves-in-the-journal.md). They save a trip, but inline bytes are not cached.
- [262. Repair watches its own batches](262-repair-watches-its-own-batches.md). And what still slows saves during a catch-up.
- [264. No bytes beyond the kernel's size](264-no-bytes-beyond-the-kernels-size.md). A read raises the size while it has the page locked, so no write-back wipes them.
- [265. Reading through the page cache](265-reading-through-the-page-cache.md). Which opens may, and what keeps their answers right if the file then changes.
- [266. Blanket locks](266-blanket-locks.md). A mount that locks a file again and again grants those locks by itself.
- [269. The cost of a request](269-the-cost-of-a-request.md). It is two wakings, and polling spares one; why not io_uring.
- [270. First reads](270-first-reads.md). A writer's lingering holds defeated fetching ahead; programs that list nothing.
- [271. No name can be lent](271-no-name-can-be-lent.md). Any time-out above zero can outlast a pause.
- [274. Shared directories](274-shared-directories.md). A centre's mount hears of each name before it is given, and makes eight times the files there.
- [275. What tools still wait for](275-what-tools-still-wait-for.md). Three needless waits, and where a commit's other 3 ms go.
- [276. A mount's cost for a save](276-a-mounts-cost-for-a-save.md). A flat profile, and a guard.
- [280. The three failures at a thousand nodes](280-three-failures-at-a-thousand-nodes.md). They do not fit on one machine; what separate machines showed.
- [287. Checking snapshots](287-checking-snapshots.md). Two leaks through restores, and three gaps closed.
- [288. A shorter manual](288-a-shorter-manual.md). What was cut, and what was only moved.
- [281. CI's steps cannot start sooner](281-ci-steps-cannot-start-sooner.md). Builds beside grids starved them.
- [284. A second look at the relay](284-a-second-look-at-the-relay.md). One-way cuts, signed blocks, and a starved crowd.
- [286. Cached reads and blanket locks are undone](286-cached-reads-and-blankets-are-undone.md). Reads failed or mixed two saves, and locks that nobody held were in the way in a cut.
- [282. Five failing seeds](282-five-failing-seeds.md). Four faults of the system's, and one of the judge's.
- [283. Auditing snapshots, relays and short cuts](283-auditing-snapshots-relays-and-short-cuts.md). One unflagged old answer, and three faults of restoring.
- [289. Speed with polling and stripes](289-speed-with-polling-and-stripes.md). Every run; reads gained, and a stream's writes did not.
- [290. A joined file is not its upload](290-a-joined-file-is-not-its-upload.md). A flagged reader went on in the parts of an upload whose end was never committed.
- [293. The promise check of 0.3.0](293-the-promise-check-of-0-3-0.md). Nothing lost and no wrong answer, but three saves failed as a site died again.
- [295. Stripes are deleted](295-stripes-are-deleted.md). They weakened a promise, and gained no speed.
- [296. What holds a stream back](296-what-holds-a-stream-back.md). The wait for each hash, and then several steps of one length.
- [299. Runs of middling saves](299-runs-of-middling-saves.md). A patch takes 256 KiB beside the primary from 2.9 trips to 1.7. It is not in the release.
- [300. The floors under one writer's goals](300-floors-under-one-writer.md). One commit by its system calls, four settings that gained nothing, and write-behind's figures.
- [319. Five hundred million files](319-five-hundred-million-files.md). As quick as a million, but for the first 20 s.
- [320. The three failures on the release](320-three-failures-on-the-release.md). Nothing failed or was lost at 1,005 nodes.
- [321. The speed of 0.3.0](321-the-speed-of-0.3.0.md). Every run beside two earlier builds and CephFS, and the misses.
- [358. What the first fixes cost](358-what-the-first-fixes-cost.md). Every run beside 0.3.0; no slowdown showed twice, and a few percent cannot be excluded.
- [307. The start of a burst](307-the-start-of-a-burst.md). A profile, and designs that were never timed.
- [303. Freshness at length](303-freshness-and-outside-suites.md). One `EINTR` in 1.87 million checks, ten planted flaws, pjdfstest and fsx.
- [304. Where the time of small reads goes](304-polling-kept-the-mount-from-its-caller.md). The floors, and two patches that missed the release.
- [311. A crowd on separate machines](311-a-crowd-on-separate-machines.md). Ten failovers, a hot file and a catch-up; each missed a goal.
- [315. A schedule outlasts its allowance, and readers see snapshots](315-a-schedule-outlasts-its-allowance.md). Stopgaps, read-only tokens, and a diff among ten million files.
- [330. One count of copies](330-one-count-of-copies.md).
- [331. One gate for every confirmation](331-one-gate-for-confirmations.md).
- [332. Waiting for a copy](332-waiting-for-a-copy.md).
- [335. A restore waits for the other servers](335-a-restore-waits-for-the-others.md).
- [336. Time that was not seen to pass does not count](336-time-that-was-not-seen-to-pass.md).
- [337. One place says whether the grid can write, and fail over](337-can-the-grid-write.md).
- [385. A ballast that is lent, and never dropped](385-full-disks.md).
- [386. Ways round a cut path to a store](386-ways-round-to-the-stores.md).
- [387. A pause that a machine's clocks do not show](387-hidden-pauses.md).
- [340. Undoing the removal of a tree](340-undoing-a-removal.md).
- [341. A restore only adds and replaces](341-a-restore-only-adds-and-replaces.md).
- [342. Stopgaps that last](342-stopgaps-that-last.md).
- [345. One rule for what the gateways remove, and one resolver](345-one-rule-for-the-gateways.md).
- [350. A loss closes its directories](350-a-loss-closes-its-directories.md).
- [351. SQLite's WAL mode is for one mount at a time](351-sqlite-wal.md).
- [352. Work carries the locks that it was done under](352-work-carries-its-locks.md).
- [353. The kernel's checks of permissions, as the default](353-the-kernel-checks-permissions.md).
- [355. Stores hear of every revocation](355-stores-hear-of-every-revocation.md).
- [360. Confirmations, judged from the disks](360-confirmations-judged-from-the-disks.md).
- [365. Commands keep the mount's rules](365-commands-keep-the-mounts-rules.md).
- [366. What a restore may reveal, and whose a copy is](366-what-a-restore-may-reveal.md).
- [370. Scopes and the past](370-scopes-and-the-past.md).
- [375. A reader asks the writers](375-a-reader-asks-the-writers.md).
- [376. Four attempts at what FUSE withholds](376-four-attempts-at-what-fuse-withholds.md).
- [398. What the later fixes cost](398-what-the-later-fixes-cost.md).
- [399. Tests that asked for too little](399-tests-that-asked-for-too-little.md).
- [400. Checking the tests that changed since 0.3.0](400-checking-the-tests-changed-since-0.3.0.md).
- [401. Where a call may have started](401-where-a-call-may-have-started.md).
- [402. What `syncfs` and a lazy unmount wait for](402-what-sync-and-a-lazy-unmount-wait-for.md).
- [405. No one rule for permissions](405-no-one-rule-for-permissions.md).
- [409. An arrival is later than what it brings](409-an-arrival-is-later-than-what-it-brings.md).
- [410. Who removed a journal](410-who-removed-a-journal.md).
- [413. What the net does not give up](413-what-the-net-does-not-give-up.md).
- [417. Repair rests](417-repair-rests.md).
- [418. Delay that is no queue](418-delay-that-is-no-queue.md).
- [419. A sluice before gRPC](419-a-sluice-before-grpc.md).
- [421. The core, checked against each promise](421-the-core-against-each-promise.md).
- [422. What the fixes cost so far](422-what-the-fixes-cost-so-far.md).
- [423. Checking the next tests that changed](423-checking-the-next-tests-that-changed.md).
- [424. The core, checked again](424-the-core-checked-again.md).
- [425. Suspecting every moved directory](425-suspecting-every-moved-directory.md).
- [427. Four short attempts at old ways in](427-four-short-attempts-at-old-ways-in.md).
- [429. Servers tell of flagged answers](429-servers-tell-of-flagged-answers.md).
- [432. Release 0.4.0](432-release-0.4.0.md).
- [431. A nearly full disk failed three tests](431-a-nearly-full-disk-failed-three-tests.md). Below 3% free, grids save but do not catch up.
- [433. Checking the last tests that changed](433-checking-the-last-tests-that-changed.md).
- [434. What 0.4.0 costs, and its first whole CI](434-what-0.4.0-costs.md).
- [435. The core, under ordinary users](435-the-core-under-ordinary-users.md).
- [436. The operator's tools, once more](436-the-operators-tools-once-more.md).
- [437. A limper keeps its own count](437-a-limper-keeps-its-own-count.md).
- [438. Large saves on a narrow link](438-large-saves-on-a-narrow-link.md).
- [440. The net beyond a quota](440-the-net-beyond-a-quota.md).
- [441. Five attempts at the mount](441-five-attempts-at-the-mount.md). Each cured its own test, and broke another promise or only moved the bug.
- [442. A check of changed tests](442-a-check-of-changed-tests.md). Two changes eased their tests.
- [443. What the last fixes cost](443-what-the-last-fixes-cost.md).
- [444. A dependable CI](444-a-dependable-ci.md). A gate with fixed seeds and lanes, a check for each merge, and a search.
- [445. A check of the new CI](445-a-check-of-the-new-ci.md).
- [446. Seven tests that failed now and then](446-seven-tests-that-failed-now-and-then.md). One bug, three wrong tests, and a full disk.
- [450. Where the time goes in 0.4.0](450-where-the-time-goes-in-0.4.0.md). The main job on 41 machines.
- [451. The tool for the main job](451-the-tool-for-the-main-job.md).
- [452. What users meet](452-what-users-meet.md). Permission checks, default TCP and pauses.
- [455. Nobody waits for one slow machine](455-slow-machines.md). What was measured, what is met, and what is next.
- [456. Work goes where it will be done soonest](456-where-it-will-be-done-soonest.md). Stores decline, senders remember, and the primary marks.
- [457. Range leases are searched as they are stored](457-searching-range-leases.md). The sequencer is freed, and the bystander gains nothing.
- [458. Starved servers](458-starved-servers.md).
- [465. Small saves: where the primary's time goes](465-small-saves-where-the-time-goes.md). The rate rose by two fifths, and the sequencer is still the limit.
- [466. Moulds](466-moulds.md). The rules reuse what they found for a directory's last file. That takes a third off them, and little off the sequencer.
- [467. Rosters, and what Pebble is spared](467-rosters.md). A filter of names for each busy directory.
- [468. Four keys for a file](468-four-keys.md). A small file's head and digest lodge in its inode's value, which takes a quarter off each follower.
- [475. Bytes at the network's speed](475-bytes-at-the-networks-speed.md).
- [476. One route for a far save that is not inline](476-one-route.md).
- [477. Fast untuned](477-fast-untuned.md).
- [478. Lanes](478-lanes.md).
- [479. Fewer passes over a byte](479-fewer-passes-over-a-byte.md).
- [480. Cached blocks with holes](480-blocks-with-holes.md).
- [485. One owner for the kernel's cache](485-one-owner-for-the-kernels-cache.md).
- [486. Snapshots in the mount's cache](486-snapshots-in-the-mounts-cache.md).
- [487. Callbacks by name](487-callbacks-by-name.md).
- [488. A directory by the page](488-a-directory-by-the-page.md).
- [489. Guesses that are evicted unread](489-guesses-that-are-evicted-unread.md).
- [490. The kernel keeps snapshots](490-the-kernel-keeps-snapshots.md).
- [495. Tests by subject](495-tests-by-subject.md). Fourteen packages in place of one, and how to apply other patches on top.
- [497. Wrong answers of the file browser and the mount](497-wrong-answers-of-the-browser-and-the-mount.md). Twelve bugs, and one trade.
- [500. Six series of patches that wait](500-six-series-that-wait.md). The next round's first steps, their order, and what must be judged.
- [505. Where the time goes in mid-round](505-where-the-time-goes-in-mid-round.md). The run on 41 machines again, with its driver; a starved primary among real theft.
- [506. Joining the lines of work](506-joining-the-lines-of-work.md). What that broke, and what has yet to be attacked.
- [510. Late work is repeated at other stores](510-repeating-late-work.md). Uploads and reads of up to 8 MiB, within a ration.
- [511. Caches outlive a failover](511-caches-outlive-a-failover.md). Records list the subjects that they touched.
- [512. A failover's backlog, and a shared file's bystander](512-backlogs-and-bystanders.md). Two goals, both at their edge.
- [513. Catching up among noise](513-catching-up-among-noise.md). A gain in the model, and none on one machine.
- [520. A mount on many cores](520-a-mount-on-many-cores.md). A convoy at its locks held one mount to 4,000 saves a second.
- [521. The sequencer fetches ahead](521-the-sequencer-fetches-ahead.md). It gains a quarter alone, and under a tenth in a real primary.
- [522. Middling saves go inline, where an operator asks](522-middling-saves-inline.md). 256 KiB in 1.5 to 1.8 trips beside the primary.
- [523. Stores under many small puts](523-stores-under-many-small-puts.md). Sharing frames and forwards gains a tenth.
- [524. Small saves: the table, and what stands in the way](524-small-saves-the-table.md). The number is still missed.
- [530. Lists of ranges](530-lists-of-ranges.md). Partial blocks, ranks that read their own records, compaction, and what an open file holds.
- [531. Lanes leave gRPC](531-lanes-leave-grpc.md). A frame for each whole message, under the same TLS and limits.
- [532. A tree hash for long blobs](532-a-tree-hash.md). BLAKE3, and how old pedigrees still judge old blobs.
- [533. Spooling behind the writer](533-spooling-behind-the-writer.md). A spool that fails still fails a write, and loses nothing.
- [534. Copies within the grid](534-copies-within-the-grid.md). An upload whose parts are references.
- [535. Both sites serve a crowd](535-both-sites-serve-a-crowd.md). Spare reads, which the link may decline.
- [536. Queued direct reads](536-queued-direct-reads.md). 33 times as fast, and only on read-only mounts.
- [537. Where the bytes stand](537-where-the-bytes-stand.md). The rows before and after, a profile, and why the goals for processor time are out of reach.
- [540. Ordinary tools wait only for their commits](540-tools-wait-only-for-their-commits.md). Attributes, watches, logs, a reader elsewhere, and four real tools.
- [541. No round trip under the kernel's locks](541-outside-the-kernels-locks.md). Early look-ups, and a change that is made during the kernel's second walk.
- [542. Locks are queued at the primary](542-locks-are-queued.md).
- [543. Spare shared locks](543-spare-shared-locks.md). An unlock is put off for 50 ms.
- [544. The ranges of a mount's several writers](544-ranges-of-several-writers.md).
- [550. Immutable trees](550-immutable-trees.md). A snapshot of one tree, which only mounts enter, and a check that blocks nothing.
- [551. The day of last reading](551-the-day-of-last-reading.md).
- [560. Sharing by plain ACLs](560-sharing-by-plain-acls.md).
- [561. A data set at the centre](561-a-data-set-at-the-centre.md).
- [562. Commands in a container](562-commands-in-a-container.md).
- [570. Breaking the path of bytes and the slow machines](570-breaking-bytes-and-slow-machines.md). No loss; a gauge that the merge dropped; two judges and a test are mended.
- [571. Breaking the reads and the small saves](571-breaking-reads-and-small-saves.md). A refusal empties the kernel's cache; a second reading of the new format; verdicts on eased tests.
- [572. Breaking immutable trees and shares](572-breaking-immutable-trees-and-shares.md). Two ways in through the kernel, and what held.
- [573. Breaking the second walks, the lock queue and the lists of ranges](573-breaking-second-walks-and-lock-queues.md). No loss; four bugs in the walks outside the kernel's locks.
- [630. Sharing the first hop](630-sharing-the-first-hop.md). Once a centre's streams queue, half begin at each site.
- [631. What holds the bytes back](631-what-holds-the-bytes-back.md). What each step is worth alone, three slowdowns, and the journal's one connection.
- [632. A mount's memory](632-a-mounts-memory.md). The heap rounds blocks up.
- [633. Copies through a mount](633-copies-through-a-mount.md).
- [670. Breaking lasting caches, the spool and copies](670-breaking-lasting-caches-and-copies.md). No loss; two bugs in copies by the stores, and a hole in the trail.
- [671. Breaking relays, containers and atimes](671-breaking-relays-containers-and-atimes.md). Four ways for a file in use to look cold, and two ways in.
- [673. Breaking lent directories, short ACLs and copies through a mount](673-breaking-lent-directories-acls-and-copies.md). No loss; a thawed file gave SIGBUS.
- [672. Breaking runs ahead, summonses and first hops](672-breaking-runs-ahead-summons-and-first-hops.md). No loss; a lock that nobody was given, and tests that reached nothing.
- [674. Breaking large repeats, first waves, hand-overs and slow waiters](674-breaking-large-repeats-first-waves-and-hand-overs.md). No loss; a promise that had lost its test.
- [640. Chained terms for live directories](640-chained-terms.md). A path of eight names costs 3 requests for 25, behind an option.
- [641. Replaying changes for cached readers](641-replay.md). As fast as a local disk, but two mappings part; left out.
- [642. Reading, cell by cell](642-reading-cell-by-cell.md). Nine of twelve aims for immutable trees; what stands in the import's way; Linux 6.1.
- [620. Runs ahead that stand](620-runs-ahead-that-stand.md). Why the sequencer was twice as slow on 41 machines, and slower again with one site.
- [621. Vacancies that last](621-vacancies-that-last.md).
- [622. A job's first wave](622-a-jobs-first-wave.md). The slow first second was every writer's first file, inline.
- [623. What a real tree waits for](623-what-a-real-tree-waits-for.md). One `mkdir` after another. It is not cured.
- [650. Three gains that weakened a promise](650-three-promises-restored.md). No lock for a frozen waiter; spare locks and second walks are undone.
- [651. Tools and centres: each goal, and what stands in the way](651-tools-and-centres-the-table.md).
- [610. Reads leave a store that lags](610-reads-leave-a-store-that-lags.md). The slow store of entry 505 was another one.
- [611. Large uploads are repeated too](611-repeating-large-uploads.md).
- [612. Theft that wanders](612-theft-that-wanders.md). No rule gains much from it; the hand-over is for starvation that lasts.
- [613. One stall, and other loose ends](613-one-stall-and-other-loose-ends.md).
- [614. Slow machines: the table](614-slow-machines-the-table.md). Four goals are met, and three missed.
- [624. Small saves: each row, and what stands in the way](624-small-saves-the-rows.md).
- [660. Forcing races in the tests](660-forcing-races-in-the-tests.md). Late connections and short freezes show both known races, and no new one.
- [680. Where the time goes before 0.5.0](680-where-the-time-goes-in-0.5.0.md). The 41 machines again: the first hop by itself, more writers, and a million names.
- [681. The three failures before 0.5.0](681-three-failures-before-0.5.0.md). Twice at 1,005 nodes: no loss, but slower than 0.3.0 was.
- [601. Some rows again, on 32 idle cores](601-single-changes-on-idle-cores.md). Shares meet their goal; relays, crowds and HDF5 do not.
- [602. The gate, and what is left before 0.5.0](602-the-gate-and-what-is-left.md).
- [700. Loose ends before the release](700-loose-ends-before-the-release.md). The queue of locks is simulated, and five fixes have a second reading.
- [730. A million names](730-a-million-names.md). Time grows in proportion; a plain listing stops fetching what the cache cannot keep.
- [731. No directory is lent where the kernel can sleep](731-no-loans-where-the-kernel-can-sleep.md). `--kernel-cache` gives no old name after a suspension, and so does nothing on most kernels.
- [740. Each feature through each way in](740-each-way-in.md). The worst gaps were commands with many paths, and walks.
- [741. Walks, and many paths](741-walks-and-many-paths.md). Commands take their arguments at once, and list ahead.
- [732. Polling through an import](732-polling-through-an-import.md). It meets the three aims that were missed, at three times the time that it saves; left out.
- [710. What is slow at a thousand nodes](710-what-is-slow-at-a-thousand-nodes.md). The hosts, and a lone site that crowded a few stores.
- [711. Silence in a storm](711-silence-in-a-storm.md). Late heartbeats send word through a follower.
- [712. The three failures on 0.5.0](712-the-three-failures-on-0.5.0.md). Three times at 1,005 nodes: no loss, but a starved machine holds up a lone site.
- [713. Where the time goes in 0.5.0](713-where-the-time-goes-in-0.5.0.md). The 41 machines, a store's refill, and 1,000 readers through relays.
- [714. An hour on 0.5.0](714-an-hour-on-0.5.0.md). All is level but the primary's memory.
- [750. What a relay's byte costs](750-what-a-relays-byte-costs.md). Lanes and counted blocks bring it from 1.35 s a GB to 1.15; TLS and TCP alone take 0.74.
- [751. The goals for bytes, row by row](751-the-goals-for-bytes-row-by-row.md). Which are met, and how well each miss is understood.
- [780. The speed of 0.5.0](780-the-speed-of-0.5.0.md). Every run, in turn with 0.4.0, e7607eb and CephFS, as an ordinary user with default TCP.
- [781. A lone writer, and cold lanes](781-a-lone-writer-and-cold-lanes.md). Files of 1 to 4 MiB took twice as long as in 0.4.0, with default TCP.
- [770. Checking the promises of 0.5.0](770-checking-the-promises-of-0.5.0.md). The old finds again, and a record of ordinary users' calls among slow machines.
- [720. Running ahead near the head of the queue, and renames](720-running-ahead-near-the-head.md). Overload no longer feeds itself in the sequencer.
- [721. Repair goes round slow stores](721-repair-goes-round-slow-stores.md).
- [790. Breaking many paths, and the relays' lanes](790-breaking-many-paths-and-relays-lanes.md). Reading found a put that saved nothing, an old listing and a race in `mv`; the relays held.
- [791. Breaking the last changes to sessions, listings and repair](791-breaking-sessions-listings-and-repair.md). Repair preferred a full store to a slow one, and mknod's file kept its lease.
- [722. What the missed rows wait for](722-what-the-missed-rows-wait-for.md). A crowd's failover, a bystander and a catch-up, measured again.
- [799. The gate on 0.5.0, and what is left](799-the-gate-on-0.5.0.md).
