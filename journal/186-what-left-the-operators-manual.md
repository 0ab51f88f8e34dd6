# 186. What left the operators' manual

*2027-01-08.* The twelve pages for operators and developers had grown to 22,000 words, since each fix had added its own fine point. An operator in a disaster had to read past those to find the next step.

Three ways to shorten them were weighed. Packing the same facts into fewer words is what had made the pages hard to read. Deleting the fine points would have lost reasons and methods that still hold.
So the pages now say fewer things, and this entry keeps the rest, as it stood at 51e2fb6d. Every step of a recovery and every stored format stayed in `docs/`.

## Rehearsing each fault

These run on `twinfs up`, with `twinfs lab` before each command.

- **A store dies, hangs, fills or corrupts a block.** `kill`, `pause` or `wipe southmere-store1`, then `start` or `resume` it. To fill it, write `1` to the file `capacity` in its data folder.
- **All of a site's stores die.** `kill southmere-store1 southmere-store2 southmere-store3`, then `start` them.
- **A metadata server dies or hangs.** `kill northgate-meta1`, `wipe northgate-meta1`, `start northgate-meta1`.
- **A disk fails, fills or turns read-only.** `disk fail northgate-meta1`, `disk mend northgate-meta1`; `disk fill southmere-meta1 southmere-meta2`.
- **A store's disk is faulty or damaged.** `disk fail southmere-store1`, `disk mend southmere-store1`; `disk rot southmere-store1`.
- **The witness dies.** `kill witness`, `kill southmere-meta1`, `start witness southmere-meta1`.
- **A site dies.** `kill northgate`, save some files, `start northgate`.
- **The link is cut.** `cut northgate southmere`, with or without `--one-way`; `heal`.
- **The lease holder's site is cut off from everything.** `cut northgate southmere`, `cut northgate witness`; `heal`.
- **One site's path to the witness is cut.** `cut northgate witness`; `heal`.
- **A site and the witness are down.** `kill northgate witness`, `start witness`, `start northgate`.
- **One site is down, and a metadata server at the other dies.** `kill southmere`, save a file, `wipe northgate-meta2`, `start northgate-meta2`.
- **One site is down, and the other's nodes restart.** `kill southmere`; then `kill` and `start` each of the others in turn.
- **One site is down, and the witness loses its disk.** `kill northgate`, `wipe witness`, `start witness`, `start northgate`.
- **The sites have different histories.** `kill northgate`, `save-disk witness`, `save-disk southmere`, `start northgate`, save a file, `kill northgate`, `rollback southmere`, `rollback witness`, `start southmere witness`, save another, `start northgate`. Copy the witness first: if it knows of a later commit than the site's disks have, it stops them from taking writes.
- **The only site in sync dies, and the stale one returns.** `kill southmere`, save a file, `kill northgate`, `start southmere`.
- **The lease holder dies before the other site has all contents.** `kill southmere`, save 30 MB, `link --mbit 5`, `start southmere`, wait for `two-site`, `kill northgate`.
- **Every machine loses power.** `kill northgate southmere witness`, and `start` them. A kill keeps unsynced writes, so it is the milder case.
- **Loss, a full link, busy processors or a stepped clock.** `link --loss 1 --mbit 50`, and save a large file.
- **Upgrading or restarting every server.** `install PROGRAM NAME`, `stop NAME`, `start NAME`. [A test](../test/upgrades/upgrade_test.go) does so for every node, from the last release and under load.

## Past measurements

### Catch-up costs what changed (repair.md)

    twinfs-test figures catch-up-cost

Southmere is killed, and 100,000 files, spread evenly over the namespace, are overwritten with 256 bytes each.
The count runs from Southmere's start to the end of step 4: keys read by Northgate's metadata servers (journal
records are not keys), and all bytes that cross from Northgate. Then Northgate is wiped, and every changed file is
read from Southmere and compared.

| path | files | keys read | bytes sent | two-site after | all at both sites after |
|---|--:|--:|--:|--:|--:|
| journal | 200,000 | 4,473,752 | 270.0 MB | 1.9 s | 7.6 s |
| journal | 10,000,000 | 4,484,911 (+0.2%) | 271.2 MB (+0.5%) | 1.3 s | 6.7 s |
| index | 200,000 | 5,573,509 | 116.8 MB | 1.4 s | 7.1 s |
| index | 10,000,000 | 5,214,057 (-6.4%) | 118.0 MB (+1.0%) | 1.1 s | 6.9 s |

These are single runs of 6a183da at 9 ms, on four cores of a busy machine. The counts depend little on that, and the times do. Builds before 0.1.0 read
1.3 million keys by the journal and 3.9 million by the index, and sent 149 and 142 MB; why most of those grew was not looked into. See also [scale](../docs/scale.md).

The namespaces come from a bulk loader (`internal/testing/bulk`, `twinfs-test load`), which runs the real rules and writes
their keys straight into the four databases. The files that it makes have no contents. Those that the benchmark
overwrites and reads are saved in the ordinary way.

### Space comes back (repair.md)

    twinfs-test figures space

It saves 200,000 files and deletes four in five, so that the survivors are scattered through every pack. It fails
unless the stores end within **10% of the live data, plus 16 MiB a store**, and each metadata server within 128 MiB.

Of 3.4 GiB written, 705 MiB were kept. At d0aeb5d, 45 s after the last deletion (with `grace` at 3 s), the six stores used 1.074 times two copies of that,
their overhead included. **The four metadata servers used 524 MiB in all, against 512, so the benchmark fails.** A build before 0.1.0 used 247.

A store rewrites packs until their dead bytes are about a twelfth of its live ones. A metadata server's use is mostly its
journal; the namespace takes about 110 bytes a file.

### Others

A first `user sync` of 40,000 users took under 20 s, and one with nothing to do 3 s. A save that meets a hung store pauses for about 1.5 s.

## Fine points

### Which copies exist (repair.md)

1. **A copy is named by its store and a serial.** Each start of a store is a new *incarnation*, which the primary numbers and
   which begins every serial. So no two disks give the same name, be they clones.
2. **The catalog learns of a copy in two ways only:** from a receipt, and from the store's *inventory*, the list of what is on its
   disk. It compares the inventory with its own index, 2,048 copies at a time, and keeps one number for each store: the serial
   through which the two have been compared.
   - What the disk lacks is forgotten, and its blob joins the replication queue.
   - What the index lacks is taken back if its blob needs it. It counts when the store has read it through, and found the blob's digest. Until then it can be read only if it counted before.
     Otherwise it is an *orphan*, and joins the deletion queue.
3. **A copy counts only if** its store is up, and it was made by the present incarnation or has been compared with the present disk.
   A store is up while it sends heartbeats that report a sound disk. The same goes for a receipt: one from a store that is down, or from an
   earlier incarnation whose copy has not been seen since, is refused, and the client makes another copy. So is one for a copy that its store has
   since found damaged.
4. **A new incarnation sets the number back.** A disk bears a stamp of the incarnation in which it last ran, for as long as it has
   found nothing wrong with itself. With the right stamp the number falls to the last serial that the disk vouches for, at most, so a restart compares only the copies of
   the last half minute. With any other disk it falls to the start. Until the comparison is done, `status` says so, and reads go on.
   A store that has been given up is compared with an empty list.
5. **The comparison never stops.** New copies are compared once they are `grace` (30 s) old, or at once if the store has found anything. Behind that an audit goes round all the rest, a page
   every few seconds, and much faster when it or the store has found anything.
6. **There is one test for deletion,** made in a transaction just before each order. The order holds for one incarnation. A copy that has been in
   the deletion queue for `grace` is taken back if its blob needs it. It is deleted only if all of these hold:
   - its blob is in no file, or enough other copies have just been read through, on stores that answer again before the order goes out;
   - no open file's layout has it, and no writer may yet commit it. Every client [must have said](099-freeing-waits-for-reports.md) what it has open since the copy died;
   - its site is in sync, and has the generations that replace it, unless the store is short of room;
   - the catalog may not be behind that site's disks. After a restore or a forced promotion, or when a disk arrives from an incarnation that the
     catalog never granted, or a store remembers a membership that the voters have forgotten, nothing at the site is deleted until `twinfs node release`. An orphan of no known blob also waits 30 days (`orphan_grace`), for both sites to be in sync, and for every voter to have been met since a site last restarted, unless its store made it under the present primary.
7. **Whatever else is given up waits for answers too.** A small file's inline bytes, and the pieces that compaction has merged, go only when the
   stores with their replacements [have just answered](118-inline-bytes-wait-for-answers.md). That the table of stores has them up is not enough.

The code is `stores.go`, `inventory.go` and `deletion.go` in `internal/meta/catalog`. [The journal](024-inventories-and-deletion.md) says why.

### Twelve ways to lose data (repair.md)

These are drawn from bugs that Gfarm's release notes record. Each has a whole-grid test named `TestScenarioN...` in
[test/failover/scenarios_test.go](../test/failover/scenarios_test.go): `TWINFS_TEST_LONG=1 go test ./test/failover -run Scenario`.

| N | what is done | what must hold | see also |
|--:|---|---|---|
| 1 | truncating opens at once | one whole version survives | |
| 2 | a reader races a writer | whole versions, in order | |
| 3 | the primary hangs at each step of a save | it happens once | `TestSavesInFlightHappenExactlyOnceThroughAFault` |
| 4 | a site is lost with writers open | all that they wrote is kept | the same |
| 5 | a rewrite with the same size and time | all copies agree | |
| 6 | stores die in mid-copy | part of a copy never counts | `TestPowerLossAtAnyMomentKeepsEveryPromise` |
| 7 | trimming, draining and copying together | the needed copy stays | `TestFilesMatchAByteSliceWhateverHappensToTheirCopies` |
| 8 | every holder is down; a store and a site fill | an error, never an empty file | `TestFullDiskRefusesCopiesAndStillDeletes` |
| 9 | a rotten source; an append to it | an error, no spread, and repair ends | `TestReplicateCopiesOnlyGoodBytes` |
| 10 | restarts as the journal wraps | each record is applied once | `TestSequenceNumbersPassThirtyTwoBits` |
| 11 | a follower stalls; an old primary wakes | no hang, downgrade or second primary | `TestAnyMetadataServerDiesOrHangs` |
| 12 | renames during repair and a failover | names survive, and totals match a recount | |

### Removing a store (runbook.md)

- If its disk is failing, `twinfs node drain NAME`, then `twinfs node remove NAME`. Keep the disk until that succeeds:
  it refuses while any file has no known copy, or the site awaits `twinfs node release`. A store that is itself down is also
  kept while any file may have copies only on stores that are down. It waits for downloads from there, and for programs that are reading overwritten contents.
  A download that is frozen or was killed may have opened anything, so it is waited for until its session ends (`session_autoclose`, 10 minutes).
  It also waits while programs move the unsaved parts of long writes to other stores, which takes them seconds for each GiB; for a writer that has died, until its session ends.

### Timers of disks and servers (runbook.md)

A node whose disk fails again within a minute of its return, or that meets a bug in its own state again, stays away twice as long each time, up to 30 s. A store calls its disk hung once it has finished no write for 5 s,
or kept one operation waiting for 20 s, and reads turn to other copies within 2 s. A restart does not set the scrub back. Servers are upgraded before clients because a download that began under an older server,
of a file that has since been overwritten, may fail once the upgrade is finished. Builds that share no protocol refuse each other: commands say which is the older, and a running mount gives `EIO`.

### Generations after a promotion (recovery.md)

**Generations jump,** as they do after a restore. An older file's next save gets a number of twelve digits or more, and until then its `ETag` and
`client.Version` have an era that names the promotion. So none from the history that was given up can match. Nor can one from before the promotion: caches fetch each file once more.

After a restore the epoch jumps to a very large number. The numbers of new inodes and users jump by the age of the backup, those of users also by up to 67 million at random, so that two restores of one backup land apart.
Three empty voters never go on by themselves, since they may have had changes that no other heard of. Five begin a new grid only once every store has said that it was never part of one.

### Tokens and short-lived certificates (security.md)

A client shows its token to any metadata server, over a connection made with the `guest`
credential. The server checks the signature, issuer, audience and expiry, and signs a *short-lived certificate*
with its own key. That names the user and the scopes, and ends with the token or
in 12 hours. All further connections use the certificate. So nobody new is trusted, and
`authority.pem` stays where it is. [gateway.md](../docs/gateway.md) says how to set it up.

- **An issuer** can be any user that its mapping reaches, but only under its `base_path`.
  With `user_claim`, that is every user. It can never be an administrator.
- **Scopes only take away.** Modes and ACLs still apply. At each request the server finds
  where the file is now, so a number, handle signature, grant or symbolic link gains nothing. A file
  with several names has the rights of them all. A link or rename is refused if the new
  name would give the token any right that the old one did not.
- **`storage.create`** makes new names, and may go on writing the files that the same running client
  made, and rename those to free names. It cannot read, change, rename or delete the rest.
- **Tokens with different scopes share nothing:** not sessions, handle signatures or grants.
- **`credential revoke user/ada`** also refuses the tokens issued to her so far. To stop
  her getting more, disable her at the issuer, or remove the user. It goes by their `iat`, which may be
  up to a minute ahead: if the issuer's clock is fast, revoke again a minute later.

A gateway alone sees a client prove that it has a certificate's key, so the servers take its
word. It must still show them the certificate, which is public to no one. Whoever steals a
gateway can therefore be the users who came through it, until their tokens expire or their
certificates are revoked, and no one else. It refuses administrators unless its entry says
`admins = true`, as those of `twinfs up` do.

### Clocks (security.md)

Grants and short-lived certificates end by [a steady clock that they name](061-expiry-by-steady-clocks.md), not by a server's time of day. Tokens are
judged by their issuer's clock, which the `Date` of its answers gives to within about 5 s and any cache's `Age`. The time of day still decides these:

- **A certificate** is good from a day before it was issued until it expires, by the clock of whoever checks it. That includes an issuer's.
- **A token** from an issuer that sends no `Date`.
- **A short-lived certificate,** at a server that does not know its clock, as after all servers have restarted. If that server is ahead, the client gets a new certificate.
  If it is behind, or the signer was ahead, the certificate may last longer there by as much.
- **A grant to read,** at a store that does not know its clock and reaches no metadata server. It is honoured if it is dated from five
  minutes before the store's time to one minute after. So a store that is an hour behind honours those of an hour ago.
- **Revoking a user's tokens** covers those issued before the primary's time of day. If that was behind, set it and revoke again.

### What a modified client cannot do (security.md)

- **Get past a mode or an ACL.** The metadata servers make every decision, by Linux's
  rules. The kernel's own checks are not relied on. As with `fs.protected_hardlinks`, only a file's
  owner, or someone who may read and write it, can give it another name.
- **Reach a file by guessing its number.** A request must bring a *handle signature*, which the
  servers give out only in answer to a permitted look-up, for one holder and one inode.
  The claim to have a file open needs proof that the file was opened.
- **Use a store without permission.** Stores ask for a *grant*: one holder, one file,
  read or write, five minutes. Any metadata server can seal one, so reads go on at a
  site that is cut off. A read also needs a *pass* for its bytes, so what was cut off or overwritten stays hidden from later readers.
- **Commit contents that are not its own, or that no store holds.** A save brings the
  stores' sealed *receipts*, for that file and the saver's own session.
- **Plant a false digest.** The servers record one only from an administrator, or under a short-lived certificate whose key a gateway holds.
- **Use another's session, locks or inode numbers,** or gain by replaying a change.
- **Pose as a server.** Only servers' certificates may accept connections, and a client
  checks the name and role of the one that it reaches.

`test/attack` tries these acts on a whole grid, calls every method of every service as a
user, a centre and a guest, and connects as a stranger. `FuzzRequests` sends the rules
arbitrary messages. A bug in the rules fails that request, and does not stop the server.
Refusals, failed handshakes included, go to each node's `refusals.log`.

### What one user can take from others (security.md)

- **A user can take more of the stores than their [quota](../docs/quotas.md):** as much again, and 512 MiB, for uploads that are
  not yet committed, and the same for the old generations of files that they hold open. With no quota, each limit is an eighth of the stores.
  Beyond it the newest are deleted.
  Uploads that are still growing may take a sixteenth of each store besides, or 8 GiB if that is less. So may whole ones that are
  on their way, with two more of up to 1 GiB.
- **Where [earlier versions](../docs/versions.md) are kept, a client that lies can take far more.** A version keeps the whole of each upload
  that its bytes came in. It counts for the unused parts too.
- **It can slow others a little.** By answering a recall late, it can delay changes to what it may
  read by a second, or 1.5 s in a directory where it may write. It then gets no lease for 20 s. One that stays
  just inside the time, or gives a directory back late, can do so again once that has settled, seconds later. One that keeps sending changes
  looks like a mount with a backlog, whose work must not be lost. So it can keep others out of a directory where it may write, unless that is sticky and
  another's, and keep projects from being made or dissolved, until it is [evicted](../docs/runbook.md). Revoking it keeps it from starting again. Until somebody else looks in that directory, it keeps
  there the groups that it had. A change of accounts or limits waits 1.5 s for it at most. Its requests for
  callbacks are limited in rate, and so are the answers that it leaves unread. It can read from the far site without being paced, and have copies verified for no reason.
- **Replies that a client never reads** stay in a server's memory, about one message for each
  call, until its connection ends. They are not counted once the call is over.

### Shares of the link (link.md)

| who | gets |
|---|---|
| leases and the live journal | what they need. They never ask, and the rest give way to the queue that they add |
| small saves and reads, to 256 KiB | 8 parts of what saves get. A user who sends little does not wait at all |
| copies that a save waits for, contents leaving the journal, a returning server's metadata | 3 parts |
| large saves and reads | 1 part |
| repair | 10% of the link, and all that the others leave |

What a class does not want goes to the others. Within one, users get equal shares, however many streams, mounts and
stores they use. A user's files cross in the order that they were begun, except for the first MiB of each. A writer
blocks when it is 32 MiB ahead of its upload, or as little as 4 MiB among many on one mount, and waiting for the link has no time limit. While the link is full, only
the smallest files go inline in the journal.

The coordinator keeps nothing durable. If it dies, or is silent for 0.6 s, senders move to the site's other metadata
server. If neither answers they send unpaced. [The journal](039-pacing-the-link.md) has the design that lost,
and why contents are not compressed.

### Keeping out of the way (link.md)

- **The queue.** It is held near 2 ms, or 1.25 ms while repair is filling the link, and longer on a longer path. When processors
  are overloaded, late probes look like a queue, so up to 12 ms more is allowed.
- **The rate.** A new coordinator times a few padded probes for its first guess. The guess grows only while it is being used.
- **The window.** Repair, catching up and copies that a save waits for may have only about as much in flight as has [lately crossed](119-a-window-for-background-traffic.md),
  in case the link has slowed. If a coordinator's probes stop coming back, they wait for up to 30 s.
- **Repair of small files** fills processors before it fills the link. The primary holds it back while clients' changes take
  8 ms longer than their recent best, down to one batch of 256 files at a time. That can be less than its share of the link.
- **Loss** slows each TCP connection, so uploads that cross together use three for each pair of stores.
- **BBR** stalls messages on very short paths, so a connection to a nearby peer uses Reno. Others keep the machine's choice.

[The benchmarks](../docs/benchmarks.md) have the storms and catch-ups, with the misses, and
[the journal](056-tails-on-a-full-link.md) how each of these was found. `twinfs-test bench storm` and `twinfs-test bench catchup`
run them on any grid.

### Limits (link.md)

- A client that sends straight to the other site, as when its own is out of sync, is not paced. Others give way to it.
- Contents that go inline in the journal are cut back about a second after the link fills, and the queue is long until then.
- If the link suddenly slows to a few Mbit/s, saves and reads can still queue seconds of bytes, and the far site may be dropped and rejoin repeatedly.
- On a link that gives each machine a queue of its own, the probes see none, and [a storm is not paced](../docs/scale.md).
- A mount's saves wait for each other in the mount. The benchmarks' bystander has a mount of its own.
- Repair's batches advance together. At 10% of a slow link, the count of single-site files stands still for seconds and then drops.
- A shared mount says whose a new file's bytes are, and is believed.

### Why a save was slow (monitoring.md)

Each mount times the stages of every save. `twinfs slow HOST:PORT...` adds up some mounts, and shows the stages of a typical
save, of those at p99 and p99.9, and of the slowest in the last minute or two. In a lab it needs no addresses, and `twinfs-test bench` prints the same for its run.

| stage | the time spent |
|---|---|
| kernel | between the two requests of an `open` that creates. If it is long, the machine is short of processors |
| open | answering those. It includes the creation's commit, unless the mount holds the directory |
| write | answering writes, which wait for range leases and for the stores to keep up |
| mount | in `close` or `fsync` on nothing below: the mount's own work and queues, or the file's creation or an earlier save of it |
| permit | waiting for [a turn on the link](../docs/link.md) |
| store | waiting for the stores' receipts, apart from that. That includes sending the bytes across the link, so **a narrow link shows here**, and a large save's rate is listed. If the primary waits for the receipts, it includes the permit |
| sequencer | at the primary, until the change had been run: queues and recalls |
| sync | syncing the journal. It is the latest sync of the server that told of the commit, which need not be this record's |
| link | in the rest of the commit: the record's round trip, and any server that was slower |

A failover shows in whichever stage it met, usually *open* or *link*. A mount cannot see the program's own time, or a call's wait in the kernel before it is handed over. The look-ups before an `open` are not counted either.

### A journal's lag (monitoring.md)

A journal's lag is the age of the oldest record that an in-sync follower has not yet acknowledged, so it is never less
than a round trip. It is measured before every acknowledgement, and the maximum covers the last minute or two, so no
peak falls between scrapes. An epoch's first record, and a follower that dies, show as peaks too.

### What a seed does (simulation.md)

It draws a grid ([world.go](../internal/testing/gridsim/world.go)): round trips, disks' speeds, and limits that are often tiny. It draws
a few kinds of fault from [the table](../internal/testing/faults/table.go) and from [those that only a simulation has](../internal/testing/faults/simulated.go).
Two of the latter, `chaos` and `disaster`, follow no script. A kill is often a loss of power, which drops and tears unsynced writes.

| work | what is checked |
|---|---|
| the load of `twinfs-test check` | the five promises; that the grid mends itself; each site's disks alone; `fsck` |
| programs on two mounts that share a file | that every answer is one that [the model](../internal/testing/visibility) allows |
| files whose bytes can be found on the raw disks, outside deleted copies | that a close, a mark and `status` claim only what has been synced, and that no site's last copy is deleted |
| small saves and reads | the [pauses](../docs/promises.md), in virtual time; reads at a site that is only cut off |
| a program on the mount that writes behind | that it loses only its last changes, only in a fault of its own, and says so |
| in two seeds of five, all this where earlier versions are kept, and files that are overwritten and restored | that each save is among the versions, and each version was saved |
| `flock FILE command` | that a lost lock stops the save |
| random calls by several users, an administrator, and a client that lies | the servers' assertions; that every call ends |

### Seeds that differ (simulation.md)

To find why two runs of a seed differ (`-twice`), run `FILE -child -seed N` twice in empty folders with `GOMAXPROCS=1 SCHED_TRACE=1`, and compare.

### Shortcuts of a save (architecture.md)

The servers at the other site work that out by themselves, half a round trip before the primary hears (`replication/farcommit.go`). A client there
is sent its reply early, and takes it as final on their word. So from either site, such a save takes two round trips of the link: one for the contents and one for the record.
Truncating the file takes another, and so does creating it, unless the mount holds the directory. For a small file the first is spared:

- **Small contents go *inline* in the record,** and skip the stores. A moment later `repair` *destages* them: it moves them onto the
  stores. The primary's *admission control* (`meta/admission`) tells clients how large a save may go inline: 64 KiB while there is room, and less
  when the disks or the link fall behind (`inline_bytes` and `inline_rate` in the tuning).
- **From the other site, a mount sends any other save of up to 256 KiB along with its bytes.** The stores send their receipts straight to the
  primary, which runs the save when it has both (`meta/receipts`). If they are late it refuses, and the mount sends the save again, with its own.

No lock is held while waiting for the link, so thousands of saves are in flight at once. At most 16 MiB of
records may be uncommitted, which bounds those saves, and how far behind the far journal can be.
