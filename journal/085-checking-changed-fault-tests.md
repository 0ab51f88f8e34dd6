# 85. Checking the fault tests that were changed

*2027-01-05.*

A fault test may be replaced only if it was wrong or its contract has changed, and only by one as strict. Someone who wrote none of
these commits read each one's changes to existing tests.

## Weaker, and restored

| commit | what was lost | now |
|---|---|---|
| Put a new file under the name, instead of writing to the inode first found; Keep the fault tests' rivals writing to the inode that is held | The second mended the tests that failed, and missed some that went on passing with a new inode for each overwrite: saves that straggle out of a cut, scenarios 5 and 7, salvage of a file that both histories changed, catch-up of changed files, flagged commands | They overwrite in place again. The stragglers and scenario 5 do it both ways |
| Let a voter outlive its disk: step aside, say why, and come back | A disk was filled to half its reserve, where it had been one byte short. The message does not say so | One byte short, on a disk large enough to have the whole reserve |
| Make a store's disk describe itself, notice its own faults, and come back | After a power cut, a copy listed as damaged was not required to fail its read. The fuzzer no longer encoded what it had decoded | Both are checked |
| Compare stores' inventories, and judge each copy at the moment of deleting it | After a restore, status no longer had to reach zero files at risk. An old disk's layout was no longer checked | It must, once the lost files are removed. (To demand exactly one lost file at first was wrong, and failed: the backup also has the load's files, deleted since.) The layout is checked before and after the comparison |
| Give each of an attacker's exchanges a minute, not its whole stream | A limit was eased after a failure, with no change to the system | Reverted by *Give an attacker's stream one deadline again*. The cause was in the system: asking after the locks of a session that has none waited 2 s |

The other changes in these commits stand. A torn copy is now listed as damaged, a receipt is good until its copy is condemned, and a
returning site's losses are found sooner: each is a new contract, and is checked as closely as the old.

## As strict as before

- *Take the waits for a restarted server out of the tests of clocks* removes exactly the three waits that had been added.
- *Follow a chosen history through to its release, and to a clean fsck*, *Let no slow deletion hold up a comparison, and bound the audits that hurry*,
  *Do not let a glimpse of the primary restart a stranded client's wait*, *Fail a whole-grid test in which background work panicked* and
  *Wait for a site's better server before taking a lagging one's stale answers* add checks.
- *Scrub a metadata server's tables, and check where a checkpoint ends* adds a checkpoint, and five records, to its story.
- *Let no empty witness vouch for a sole site, and keep two histories when they meet*: the referee stands aside only in new stories.
- *Compute what status says of saves and remedies from the servers' rules* expects more phrases. It also lowers the made-up commit's
  epoch, unannounced, and rightly: it was later than every journal in the scene.
- These replace a contract, and check the new one. *Share the sequencer among people by their time, and keep signs of life out of its queue*: a wait for a refusal.
  *Let a silent client keep its open files after it has lost its locks*: two time-outs for one. *Close a deployment by default, and run users' commands through the mount*:
  more is refused. *Make cp -a and sync keep everything or refuse, and resume only their own work*.
- *Judge a mount's truncation as a change of its own in the outside checks* follows the mount's new contract. It takes 4 KiB off the largest racing save, of 1 MiB.
- *Count uncommitted uploads and held generations against the user who has the file open* and *Pace one person's journal bytes while others are at work* change the
  loads of a benchmark, which has no limits to ease.
- These only follow an interface: *Hand every node its disk, and let the lab break it*; *Give sessions a secret, and numbers that do not run out*;
  *Make a wide job's uploads wait instead of failing, with limits for each person*; *Count a shared mount's locks for each of its users*;
  *Agree on a version of the protocol in every handshake, and show each node's build*.

*Make the mount commit what other machines can see, and delete its guesses* was checked separately.

## The reviewer's own changes

A second reviewer, who wrote none of them, read these against the tests as they were before. No limit, wait or seed is eased in any.

| change | outcome |
|---|---|
| *Restore the strictness that changed fault tests had lost* | As strict or stricter. The stragglers run both ways, and scenario 5 keeps its 20 rounds and adds 20. The full disk is one byte short again. The fuzzer checks each header that it encodes, but not a frame's, nor the header's sum. The helpers `save` and `fill` now overwrite in place only, as they did at first; overwriting by name is left to the stragglers and scenario 5 |
| *Have the simulation's upkeep tell blobs that their store is draining* | It changes the stand-in for repair, which now takes a step that the real one takes, in the same condition. The test's faults, seeds and checks are the same. A seed with a drain has more transactions than before, and so another history |
| `findings` and `found` in repair's rig | Both are zero in every earlier story, whose heartbeats and listings are thus as they were |
| the check after a restore | `WaitHealthy` could not hold, since a file is lost by design. The wait that replaced it demands a healthy grid with no other file short of a copy, `fsck --verify` must name exactly that file, and the old check follows once it is removed. The load's files are removed unexamined, as they were before. As strict |

## After the leases

Another reviewer, who wrote none of these, read them. The restorations below have since had [a second reader](#after-the-whole-grid-simulation).

| commit | outcome |
|---|---|
| *Let the catalog's fuzz test accept an assertion about values that contradict each other* | **Weaker.** It excused assertions in decoding, checking and reading too, and skipped the calls after one. Now only a change may assert, and the next still runs |
| *Keep ps from holding a lock of the differential test's local disk* | **Timing changed.** A mount's process called `statfs` on the mount before each exit or kill. Now only the local one is told anything |
| *Close a deployment by default, and run users' commands through the mount* | **One case lost,** profiles over IPv6, and restored. The rest follow the new contract, which refuses more |
| *Test writers that overlap, with warm caches, chunked HDF5 and faults* | **Two of three contiguous datasets lost,** among them the one added to a closed file. Both files are now written. The differential test permits strictly more steps, though a seed now gives another case |
| *Let the far site find out for itself that a record is committed* | Its primary reads as the real one does. But the judge **had become blind** to a primary that does not, and now holds reads to every commit. Seed 367 was wrong to demand recovery: an operator had confined the grid to the site that it then wiped. The exclusion applied once in 2,000 seeds, and a new story checks that case for safety |
| *Restore three checks that the fault tests had lost, and mend a fourth test* | Stricter. `twinfs check` still judges `stale-site-returns` by its last allowance, as before; only the second checker gains |
| *Let an election finish on slow disks, and a named successor stand at once* | Only adds. Slow writes are off in every older story, and draw no number |
| *Have the centre's attacker act as its mapped user* | As strict: every older claim is still made, that of no user included |
| *Count a call to a client that is already dead as refused* | Stricter wherever the judge asks |
| *Order overlapping writes of different mounts with range leases* | Changes no judge: one signature, and two more requests in a list |
| repair's rig accepts a listing with no epoch | Only from a read-only disk. The real store accepts it from any |

## After the whole-grid simulation

One reviewer read these and wrote *Restore strictness that the latest changes to fault tests had lost*. Another, who wrote none of them, read all of them
again, and that restoration too: it only narrows excuses and puts checks back. Seeds 1 to 32 pass with it.

| commit | outcome |
|---|---|
| *Mend what the simulation's judges got wrong, and run new seeds in CI* | **Weaker in four ways, and restored.** CI had lost its fixed seeds. Any mount's failed save excused a wrong read. Written bytes were no longer random. A lock's holder no longer rested long enough for its lock to be lost and the cut healed before it first saved |
| the same: a fault's episode lasts at least a second after its mending | **An added wait, and justified.** The test was wrong to take the status as final, since it [shows only what the servers have noticed](../docs/promises.md#4-single-site-saves-need-the-witness-and-are-marked). In that second the fault's own errors and flags are still allowed, but never a loss or an unflagged old answer. Real grids do not wait |
| the same: the rest | Leaving a repeated `chmod` out of the search takes explanations away, so it can hide nothing. Sharers skip two kinds of append that the model cannot place: **that is a gap,** though appends with `fsync` are still judged through every fault |
| *Read back through a client that has cached nothing* | Stricter, but the new client went first, so the mount was no longer the first to read at the cut-off site. It is again |
| the judge's excuse for a plain create in a held directory | **Too wide:** it lasted for the whole fault, and now only as long as a lease can |
| *Let a brief heal come over a narrow link, so that contents lag behind records* | Stricter. Unannounced, a change of the link no longer counts as an outage, which had excused failed reads |
| *Give up a store that has copies, in the test of a read-only disk's last copies*; *Open the victim's session after the attack has been prepared* | Each test was wrong in its set-up. The faults, limits and checks are the same |
| *Count a tool's changes only once the primary has answered them all* | As strict: it takes off exactly the one change that it adds |
| *Start a storm's --at-peak shell before the writers open their files* | The load was wrong, since its fork saved half-written files. The check is the same, and the site is destroyed sooner |
| *Restore four checks that changed tests had lost*; *Have the exact simulation hold reads to every commit*; *Check a silent writer's own view*; *Make the recorded recall meet another mount's lease*; *Keep stores through mappings in order with other mounts' writes* | Stricter |
| *Run the second checker in two halves in CI*; *Give the mapping leases' cost, and run their stress test with the long ones* | CI still runs every test |
| *Keep what packages draw during init the same in every simulated run*; *Test a stamp on a bad sector* | No judge changes |
| *Count no deleted copy when the simulation surveys the disks* | Stricter, and the judge was wrong: dead bytes had vouched for a copy |
| *Let the judge excuse any plain create under a hold, whatever its name* | **A wider excuse, and justified:** promise 1 makes that exception for any name. It lasts only a lease, and never covers a close, or the truncation of a file that had been saved or read |
| *Make a seed of the simulation cheaper* | A read that failed left its bytes in the shared buffer. Now cleared; that line has had no second reader |
| *Keep the attacker's session alive while it prepares its file* | The set-up was wrong. The attack and its limits are the same |
| *Show a simulated reset to the reader as soon as to the writer* | The simulated network was wrong. No judge changes |
| *Move checks, benchmarks and loaders to twinfs-test*, and the splits of the servers and clients | Only names and places change. The scripted renaming was not read line by line |
| *Keep calls from waiting on disks that hang together*; *Simulate disks that hang and mounts that sleep*; *Test an open that a cut overtakes* | They only add |

## After write-behind, S3 and versions

One reviewer, who wrote none of these, read them. Four excuses or changes were wider than their reasons, and *Narrow three excuses of the judges, and give
metadata-fills its clients back* mends them. That only takes excuses away and restores work, and 98 simulated seeds pass with it. A second reader has since
found it as strict as it says.

| commit | outcome |
|---|---|
| *Let the judge allow a mount's reader to read on into a longer save* | **Too wide, and narrowed.** It also covered names that are replaced by a rename or a PUT, where an open file must show nothing of the new one |
| *Let the judge excuse a frozen mount's save that lost to another's* | **Too wide, and narrowed.** It also excused a frozen client's failed rename or PUT, which has no buffered bytes to lose |
| *Blame a cut-off site only for reads that it opened*; *Count a probe's file as unflagged if its flag cannot be read* | Justified by promise 2, but they excused any error. **Now only `EIO`** |
| *Leave the mount that writes behind out of the folders of metadata-fills* | **Weaker, and undone.** It left the Go clients out too, which its message denies. *Let the simulation's write-behind user make folders beside the others* had mended the same failure, and loses nothing |
| *Let the judge excuse a lock that a mount loses by sleeping past its session* | Justified by [the limits](../docs/limits.md#3-at-most-one-site-takes-writes). The time counts from the call's start, since the record does not say when the lock was taken |
| *End a fault of rot only when the scrub has made a whole pass* | **An added wait, and justified.** Rot that has not been found, and then the loss of the other site, destroys both copies, as the limits say. It excuses no answer |
| *Count a save of nothing as a confirmation, and hold the tools to their fewest changes* | Not a fault test. It repeats until a run has the fewest changes, but every run must keep the old limit. It no longer counts redirected requests |
| *Let timers fire while a simulated goroutine spins* | No judge changes. A seed's limit in real time grew, and livelocks are now reported sooner |
| *Have the differential test's processes lose their mappings when they end* | The same is compared. The kernel's delay was not measured again |
| *Let a mount write behind*; *Make the check of write-behind able to fail*; *Make the S3 gateways clients of the fault check*; *Keep earlier versions in two of five simulated grids* | They add clients and judges. Strict clients' work and judge are the same, and the Go client is still never excused as killed or hung. The new judges were not read line by line |
| *Read an empty mark as naming no site*; *Judge a read of tails with no head as broken*; *Count a returning site as up only once both its servers can vote*; *Clear the checker's shared buffer after a read that failed* | As strict, or stricter |
| *Name the scrub's metric rightly in the test of damaged files* | The test was wrong: no metric had that name. Nothing else changes |
| the other commits of that time that touch tests | Only their removed lines were read. They follow renamed things, or add cases. A `COPY` to another host now expects 403, where it was 502 |

## After release 0.1.0

Each of these, and the change in the next section, was read by somebody who did not write it.

| commit | outcome |
|---|---|
| *Mend two tests that a quick machine made fail* | As strict. Only the warming of the cache grows, and the count of descriptors has the same limit |
| *Keep the bare client's session alive in the test of a shared stream* | As strict. The added keep-alives are no changes and go on another stream, so they cannot move an answer forward |
| *Let the simulated kernel refuse to list a file* | Linux does the same. The caller was the walk of a write-behind folder as the grid restarted, which begins again after any error, as it does on a real mount |
| *Let the judge see a mount read on from a save that overlaps the next* | **A wider excuse.** A mount read a 96-byte save, and then the end of a longer one that replaced it. The judge allowed that only if the first save had returned before the second began, and they overlapped by 7 ms. It now allows it unless the record shows the other order |
| *Write the versions of a cut-off site from another process* | The load was wrong: each program that a parallel test started saved the half-written file. With such a neighbour the old test failed 3 runs of 3, and the new passed all. The checks are the same |
| *Tell the judges of a store's restart, and of a cut within a site* | [Both judges were wrong](128-the-last-failing-seeds.md). The excuse for a mark is as narrow as a judge can make it without knowing which store has the copy. That for a read **was too wide:** it covered any error, `ENOENT` too. It now covers only `EIO` |
| *Read a write-behind mount's flag as soon as its call returns* | The judge was wrong, and the rule is the same |
| *Let a simulated seed outgrow its usual memory, and finish* | **A lighter load,** but only while the disks hold over 512 MiB. Such a seed then saves only small files. No fault, timing or judge changes |
| *Simulate stores that run on spare disks in turn*; *Run the slowest long tests side by side in CI* | The first only adds a fault. The second's patterns leave out no test |

### Refusals after a restore

The second checker loses all the metadata, restores it, and puts clients to work as the servers start. It allowed no error, and failed on a busy machine.
Killing, wiping and restoring had taken 3.4 s, where 0.4 is usual; the restore syncs 65 times. The servers took their usual 2.2 s, of which 1.6 is the lease that a
starting voter must assume it has granted. After 5 s without a lease holder, the clients that had lived through it gave `EROFS`, as promise 3 demands.
A real restore takes minutes, so the test was wrong: it passed only with a quick operator.

| option | |
|---|---|
| Skip the lease after a restore | Unsafe: a wiped voter cannot know what it granted |
| Let clients wait longer | They must refuse within 10 s. It would only move the cliff |
| Start the load when the grid is two-site | It would no longer test calls that wait for the first primary |
| Allow `EROFS` until 5 s after the servers start | Less strict: the old test gave the servers only what the operator had left of 5 s, at most 4.6 |
| **Give the servers 4 s, and excuse only what the operator's time explains** | Chosen |

A refusal is excused only if it is `EROFS`, to a client that lived through the outage and has had no change confirmed since, at least 5 s after the kill, and within 4 s of the servers'
start. So with an operator who takes under a second nothing is excused, as before. What the test no longer bounds is the time of `twinfs restore` itself, which nothing promises.
With 3, 4 and 20 s added before the start it passes. With the servers delayed by 3.5 s it fails, and so it does with 4 s added and the servers delayed by 2.5.

## What it taught

The worst loss was in tests that nobody edited. When a call changes its meaning, look at every fault test that makes it, not only at those that fail.

Two commits that each passed also broke `TestHalfLostDisksHangsAndDrainsAmongFaults` between them: one added drains to the simulation, and
the other moved the marking of a draining store's copies into a step that the simulation did not take. It takes it now.

## Open: reads that failed on a crowded machine
At 78874c0, `TestThePromisesHoldThroughAnOperatorsWork/restore/southmere` failed once. With Northgate and the witness dead, a new client's reads got no answer
from either of Southmere's servers, and it gives up after 2 s of that. No answer was wrong. The servers logged nothing, and hanging their disks by hand did not reproduce it.
CI had just started dozens of other grids beside it, and calm calls were already taking a second, so the servers were probably not being run. That is inferred.

The weakness is not cured: a client takes a starved server for a dead one, as it [does a store](122-a-thousand-nodes.md). So the test can fail again.
For one commit CI let it finish before those grids started. That was undone, since it only took away the load that had shown the fault.

## A command that started five seconds late
In the same run, `TestAnIdleStoreStepsAsideForItsDiskSaysWhyAndComesBack` had `fsck` find every copy and no bad disk. That is right once the store has been given up and
its copies replaced, which that test allows after 6 s, so `fsck` must have run some 5 s late. The grid itself did not stall. A new process closes its copies of parallel tests' open files,
and such a close can wait 5 s for a broken grid. That this was the delay is inferred. The process is now made before the fault, and held until its turn; the checks are the same.

## After release 0.2.0

Somebody who wrote none of them read every edit and deletion of a test or judge from 8ccd8fbc to 4f5900a9. No real grid was run for this.
The rows are the changes that were more than mechanical.

| change | outcome |
|---|---|
| The judge's allowance for a read's later calls (X1600) | **Weaker, and restored.** While any save overlapped the read, it excused the end of a save that had been replaced long before. That save must now be recent enough itself. A new history fails without this |
| `TestAnyDisksFromBackups`, whose stores now forget too | **Another workload, and the old one is restored** beside it, on the same 300 seeds. The two-history stories and X960 need old stores to begin, and check the same from there |
| G6's unit test, which now speaks protocol 5 | **Restored** for protocol 6 |
| The undo tests, now transcripts | As strict, but for a question about capabilities that has room for the answer, which is **restored.** X1044's table tested a guess that is gone |
| F11 and X200 open their input with `O_DIRECT` | **Weaker, and not restored.** That was for a page cache which has gone again. A plain descriptor pins its buffer once more, by another path in the kernel, and only F11's racing workers try it. The ordered cases should run both ways |
| X1098 | **A weaker promise.** A read of an unsaved append as a cut begins had to succeed, and must now give `EIO`. The close and the contents are still checked |
| `disaster` (X1770) | **A weaker promise.** With a site's stores wiped and three voters restarted, the grid had to recover alone, and now gets an operator. The excuse is limited to that case, and the status must name the stores |
| `TestL2…`, the delegation's backlog, X162, X164 | **Another contract.** A live holder is no longer cut off after a minute, nor penalised. The new tests bound the waiter at a minute, and still end a silent holder's turn. A change of accounts no longer waits |
| Uploads and wide jobs in `files`, without the background timer | The same load and checks as before. But no client runs so, and the two tests of a full spool never meet the timer |
| The limit on grids, `gridtest/slots.go` | It skips nothing, and changes no test's own load. **The neighbours' load is capped,** and a crowd is what showed the open fault above |
| `.ci/run` | Every step that decided the outcome still runs. With stubs for its programs, each of 20 planted failures failed the run, for 4 and for 32 processors. A package may now take 30 minutes, not 18. The two minutes of new seeds share the machine with more, and so may try fewer. The open bugs' tests, which only informed, are not run |
| X30, X190, X402, X403, X526, X860, X1001, X1040, X1086, X1260, X1284, X1305; X114, X1085, X1102, X1470 | These were marked, and decided nothing. They now pass because they ask for less or for something else: what does happen, or that a file can be restored. Part of X30 pins a loss, and a marked test still wants it cured |
| Saves at a site whose stores are all dead: the status, the operator's test, F4 | Another contract: such a save waits, and must succeed. The refusal is still tested, where the other site cannot go on alone |
| X1120, X1126, X1490, X1664; tests newly marked long | As strict. Only the rigs changed, and CI runs the long tests |
| `TestRoomForSafetyNets`, X1420, `test_a_private_directory` | As strict. Each demanded a wrong value, and now checks both sides of the right one |
| X1540, `TestAFormerEntry…` | Stricter than in 0.2.0. The name is hidden in every case |
| Tests of 0.1.0's nodes and clients: X243, X955, X956, X963, X1004, X1121, X1165, X1241 | Gone, since this build shares no protocol with that release |
| The audit's excuses for a background save, and for a follower's read | New with the features. The first is limited to an exact length, and two planted lies test it. The second covers only the new role |
