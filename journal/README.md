# The journal

Why twinfs is as it is: one entry for each decision, with the options, the numbers and the wrong guesses. An entry
records what was known when it was written, and a paragraph marked **Later** says what has changed since.
[docs/architecture.md](../docs/architecture.md) describes the system as it is now.

Read that first: entries use its words, and those of [the glossary](../docs/glossary.md), without defining them again.
Entries are numbered in the order in which they were begun.
"The journal" inside an entry means the metadata servers' stream of records, not this folder.

## Agreement and failover

- [roster-on-raft](roster-on-raft.md): Raft with no standing leader and no timers, for voters that cannot trust their disks.
- [promotion](promotion.md): only the server with the newest journal becomes primary.
- [two-histories](two-histories.md): an empty witness vouches for nobody, and a split brain stops the grid until an operator chooses.
- [physical-records](physical-records.md): the journal carries keys and values, not operations.
- [journal-crosses-twice](journal-crosses-twice.md): each far server gets its own stream, since a relay saved 12% of the bytes and no time.
- [stale-reads-show-the-tail](stale-reads-show-the-tail.md): a server without a lease shows even its uncommitted records, flagged as stale.
- [checkpoints-for-stale-reads](checkpoints-for-stale-reads.md): a site that is cut off again while it catches up serves the generations that it has.
- [a-lagging-server-at-a-cut-off-site](a-lagging-server-at-a-cut-off-site.md): flagged reads do not go backwards while the better server restarts.
- [changes-after-stale-look-ups](changes-after-stale-look-ups.md): a path that was followed during a cut led a change to the wrong file once it healed.
- [a-disk-that-hangs](a-disk-that-hangs.md): empty records tell one hung disk from several busy ones.
- [a-site-with-no-stores](a-site-with-no-stores.md): only an operator, never a time-out, drops a site whose stores have all died.
- [marks-follow-the-record](marks-follow-the-record.md): a save that is in flight when a site is dropped is never reported as being at both.
- [grants-without-a-primary](grants-without-a-primary.md): grants, passes and the trash do not go by one machine's time of day.
- [routing-changes](routing-changes.md): a client's changes keep their order through a failover.
- [changes-that-arrive-late](changes-that-arrive-late.md): a save that failed in a cut could overwrite a later one when the cut healed.
- [locks-expire-before-sessions](locks-expire-before-sessions.md): a long cut takes a client's locks, but not its open files.
- [freeing-waits-for-reports](freeing-waits-for-reports.md): a removed file is kept until every client has said whether it has it open.
- [pauses-after-a-heal](pauses-after-a-heal.md): TCP's back-off outlasted a cut, and a glimpse of the primary restarted a client's wait.
- [slow-restarts](slow-restarts.md): a metadata server cleared its whole row cache before it answered.
- [elections-on-slow-disks](elections-on-slow-disks.md): candidates started their own and each other's elections over, and there was never a primary.
- [outcomes-in-buckets](outcomes-in-buckets.md): a retried change happens once, with nothing to delete afterwards.

## A fast save

- [contents-in-the-journal](contents-in-the-journal.md): small files' contents go in the journal, which saves a round trip, while that is affordable.
- [applying-in-bulk](applying-in-bulk.md): what made that cheap, and a limit that learns what the disks can take.
- [receipts-go-to-the-primary](receipts-go-to-the-primary.md): from the far site, a save of up to 256 KiB takes one round trip without the journal.
- [staged-saves](staged-saves.md): a parallel commit spares the disks and the link, but small saves are slower, so it was not kept.
- [fewer-wakings](fewer-wakings.md): one reader for the kernel's calls, and no more processors than the load needs.
- [where-a-save-goes](where-a-save-goes.md): each save's time by stage, the bottlenecks that it showed, and more readers under a backlog.
- [the-cost-of-a-save](the-cost-of-a-save.md): raw system calls, huge pages and a lazily sorted overlay, and what still limits the number.
- [one-off-stalls](one-off-stalls.md): four things that happened once in a run, and set its p99.
- [creating-early](creating-early.md): the mount answers plain creates, and look-ups in directories that it made.
- [reserving-a-name](reserving-a-name.md): an open that loses its name to a link cannot lose twice.
- [leases-on-paths](leases-on-paths.md): mounts could remember the way to a directory; superseded by the next.
- [leases](leases.md): callbacks under a cache lease, for names, attributes, listings and rights.
- [range-leases](range-leases.md): overlapping writes of several mounts take effect in the order of their calls.
- [mapping-leases](mapping-leases.md): so do stores through mappings, as the kernel has pages only under a lease.
- [the-far-site-commits](the-far-site-commits.md): a change takes one round trip from either site.
- [attributes-wait-for-close](attributes-wait-for-close.md): under a hold, the mode and times of a new file go with its save, so `tar` pays two round trips and not five.
- [directory-holds](directory-holds.md): a mount that is alone in filling a directory commits each file with its first save.
- [write-behind](write-behind.md): a mount that asks for it answers `mkdir`, `rename` and `unlink` at once, under a delegation.
- [reading-the-leases-afresh](reading-the-leases-afresh.md): what a second reading of leases, holds and creates found.
- [creating-outside-the-lock](creating-outside-the-lock.md): MKNOD and OPEN in place of CREATE, for directories that many are filling.
- [calls-that-must-commit](calls-that-must-commit.md): what `cp`, `tar` and `rsync` wait for, call by call.
- [unsaved-work](unsaved-work.md): layers of edits over a log that streams to the stores.

## Metadata

- [inodes-and-directories](inodes-and-directories.md): a directory is two keys, and a name is in its inode.
- [extents-and-compaction](extents-and-compaction.md): extents in pages, and compaction by tiers.
- [extents-in-a-tree](extents-in-a-tree.md): a truncation of any size reads a few pages, and the rest is released in steps.
- [counting-and-the-trash](counting-and-the-trash.md): usage is counted in each change's own transaction.
- [earlier-versions](earlier-versions.md): a version is a copy of the root of a file's extents, and only what ends is recorded.
- [journal-segments](journal-segments.md): cheap syncs, and telling a torn tail from damage.
- [reads-in-bundles](reads-in-bundles.md): what limited the rate of look-ups, with four servers on one machine.
- [overlay-of-versions](overlay-of-versions.md): reading records that are in memory, and not yet in the key-value store.
- [index-of-changed-keys](index-of-changed-keys.md): catching up when the journal no longer reaches.
- [one-crossing-for-a-site](one-crossing-for-a-site.md): a returning site's two servers share one compressed transfer.
- [a-namespace-larger-than-memory](a-namespace-larger-than-memory.md): memory, queued reads, a slow restart and costly look-ups, at 100 million files.

## Contents and repair

- [packs-are-the-log](packs-are-the-log.md): one sync makes a group of copies and their index entries durable.
- [harming-every-file](harming-every-file.md): each kind of file on each kind of node is damaged in turn; why metadata needs a scrub too.
- [copies-are-named-by-serial](copies-are-named-by-serial.md): every upload is a copy of its own.
- [deleting-copies](deleting-copies.md): an unused upload is deleted only once it can no longer be committed.
- [comparing-inventories](comparing-inventories.md): which copies exist is measured, not inferred; incarnations, orphans, and the one test for deletion.
- [a-close-after-an-earlier-save](a-close-after-an-earlier-save.md): a close with nothing left to save still vouches for both copies.
- [queues-of-missing-copies](queues-of-missing-copies.md): missing copies are listed as they arise, never found by a scan.
- [blobs-that-never-settle](blobs-that-never-settle.md): three ways in which small files could stay in the journal.
- [hung-stores-and-slow-links](hung-stores-and-slow-links.md): uploads have no deadline, and the store is watched instead.
- [one-large-file](one-large-file.md): five bottlenecks at about the same rate, and writing past the page cache.
- [reading-ahead](reading-ahead.md): three caches, because of files that were written at random.

## The mount

- [only-written-bytes-wait](only-written-bytes-wait.md): MPI jobs lost data to what the mount put off, so it puts off nothing else.
- [mapped-pages](mapped-pages.md): only the bytes of a page that a program changed are saved, merged at the client.
- [asking-a-locks-holder](asking-a-locks-holder.md): a lock outlived the `close` that freed it.
- [direct-io](direct-io.md): reads and writes bypass the page cache.
- [which-flush-is-the-close](which-flush-is-the-close.md): a shell's `>` must not publish an empty file.
- [permissions-in-the-mount](permissions-in-the-mount.md): servers check permissions, and the kernel does not.
- [checks-that-the-kernel-skips](checks-that-the-kernel-skips.md): watches on closed directories, and what is planted in sticky ones.
- [one-content-cache](one-content-cache.md): contents in memory, on a local disk and in the kernel's pages.
- [the-kernels-caches](the-kernels-caches.md): caching names in the kernel halves some times, and is not sound.
- [what-a-mount-may-reuse](what-a-mount-may-reuse.md): three shortcuts that gave wrong answers.
- [a-mount-that-aged](a-mount-that-aged.md): saves slowed as the kernel kept every inode, so the mount asks it to forget.

## The network, and scale

- [pacing-the-link](pacing-the-link.md): a coordinator at each site, against each store pacing itself; no compression.
- [tails-on-a-full-link](tails-on-a-full-link.md): why a few saves were slow while large uploads or repair filled the link.
- [the-link-on-eight-cores](the-link-on-eight-cores.md): storms and catch-ups with and without pacing, over real packets and at 1% loss.
- [connections](connections.md): noticing silence, and what made gRPC faster.
- [a-crowd-of-idle-clients](a-crowd-of-idle-clients.md): ten thousand handshakes caused failovers.
- [a-crowd-on-the-same-processors](a-crowd-on-the-same-processors.md): write buffers starved the lease; and a gate that was not kept.
- [many-stores-on-one-machine](many-stores-on-one-machine.md): idle ticks, spare threads and fresh pages.
- [listing-the-stores](listing-the-stores.md): clients get only what has changed, and write to a few stores each.
- [the-least-busy-store](the-least-busy-store.md): a client asks three stores before a large upload, since chance alone cost a quarter of the throughput.
- [redialling-many-stores](redialling-many-stores.md): channels to stores that refuse take turns, so a thousand cost little more than a few.
- [one-core-machines](one-core-machines.md): a goroutine waiting in the kernel held up all the others.
- [loading-many-files](loading-many-files.md): filling a grid with a hundred million files, for benchmarks.

## Access

- [s3-access-keys](s3-access-keys.md): an S3 gateway holds no secrets, and is in the one binary.
- [multipart-uploads](multipart-uploads.md): parts are appended to a file with no name, and joined by giving its extents new offsets.
- [tokens-become-passes](tokens-become-passes.md): a token is exchanged for a short-lived certificate.
- [commands-through-the-mount](commands-through-the-mount.md): a deployment starts closed, and a centre's users need no credential.
- [following-a-directory](following-a-directory.md): 40,000 accounts follow LDAP by their entries' ids, one small change each.
- [default-and-soft-quotas](default-and-soft-quotas.md): defaults are read and not copied, and a grace time starts in the transaction that passes the limit.
- [rations-by-account](rations-by-account.md): one account cannot exhaust a server.
- [space-outside-quotas](space-outside-quotas.md): unsaved uploads, old generations of open files and a mount's spool count against a user.
- [webdav-only-for-xml](webdav-only-for-xml.md): the WebDAV library's handler would have broken promises.

## Operating

- [status-without-a-primary](status-without-a-primary.md): `twinfs status` asks every metadata server.
- [status-from-the-rules](status-from-the-rules.md): what `twinfs status` says of saves and remedies is computed, and tested against the protocol.
- [protocol-versions](protocol-versions.md): every connection agrees on a version in its TLS handshake, and `status` shows who is refused.
- [watching-without-slowing](watching-without-slowing.md): metrics, the console and the audit log.
- [following-the-guide](following-the-guide.md): what fresh machines and a real systemd found wrong.
- [replacing-a-voter](replacing-a-voter.md): a metadata server or witness is replaced through the configuration, since there may be no majority.
- [fsck-at-one-record](fsck-at-one-record.md): comparing four busy servers without stopping them.
- [salvage-and-restore](salvage-and-restore.md): finding the files that a forced promotion gave up, and why a restore starts a new history.
- [copying-can-be-run-again](copying-can-be-run-again.md): `twinfs cp` keeps no state, yet resumes.
- [copies-keep-or-refuse](copies-keep-or-refuse.md): `cp -a` and `sync` lose nothing in silence, and resume only their own work.
- [the-file-browser](the-file-browser.md): one static page, tokens in cookies, and how a person gets to see a stale flag.
- [share-links](share-links.md): a link is its maker's right to read one path, judged afresh at each request.
- [third-party-copy](third-party-copy.md): WLCG's pull and push, kept to the operator's hosts; why davix got 400.
- [who-may-record-a-digest](who-may-record-a-digest.md): checksums live in the inode, go with their generation, and only a gateway's word is taken.
- [a-put-makes-a-new-file](a-put-makes-a-new-file.md): a PUT replaces the name, and inherits who may use the file.

## The code

- [names-and-size](names-and-size.md): renaming by script, two newcomers' trials, and why the program is two thirds longer.

## Testing

- [judging-histories](judging-histories.md): how `twinfs check` judges what clients saw: plain rules, then a linearizability search.
- [two-checkers](two-checkers.md): one table of faults, one client adapter and two checkers, and where each check of the old four went.
- [auditing-disks-and-limits](auditing-disks-and-limits.md): an independent record of clients through failing disks, and a review of the changed fault tests.
- [auditing-the-leases](auditing-the-leases.md): warm mounts recorded through faults, four bugs that only reading found, and what is still open.
- [auditing-one-round-trip](auditing-one-round-trip.md): far replies recorded through faults, and a returning site that a busy grid never let back in.
- [last-audit](last-audit.md): both kinds of mount, the gateways, S3 and versions, recorded together through faults.
- [comparing-with-a-local-disk](comparing-with-a-local-disk.md): random calls on several mounts find the old mount's wrong answers within 48 cases, and found three in the new.
- [what-random-faults-missed](what-random-faults-missed.md): fifty million calls had shown no loss; stricter judges and reading then found many.
- [broken-invariants](broken-invariants.md): servers check themselves, and one bug must not stop all four in turn.
- [the-whole-grid-in-virtual-time](the-whole-grid-in-virtual-time.md): the real servers and clients under a seeded scheduler; what it found, and what it has not.
- [breaking-it-on-purpose](breaking-it-on-purpose.md): guards removed one at a time, to see that the checks can fail.
- [reading-the-stores-afresh](reading-the-stores-afresh.md): six bugs that random faults of disks had missed, most of them an old record undoing a new one.
- [attacking-the-gateways](attacking-the-gateways.md): two ways back in after a revocation, a trailer that filled memory, and bad input that changed things.
- [attacking-versions-and-accounts](attacking-versions-and-accounts.md): ways to destroy versions, pass a quota or publish old contents, no restores with a site down, and a sync that locked everyone out.
- [checking-changed-fault-tests](checking-changed-fault-tests.md): which changes to fault tests lost strictness, and how it was restored.
- [earlier-benchmarks](earlier-benchmarks.md): one command now makes the published figures; the older series, and why they missed.
- [emulated-link](emulated-link.md): the lab's link is a TCP relay; what that gets wrong.
- [lab-processes](lab-processes.md): how `twinfs up` keeps its processes and ports.
- [tests-on-two-processors](tests-on-two-processors.md): most of the time goes on compiling.
