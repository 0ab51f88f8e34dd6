# 172. Checks and audits up to release 0.2.0

*2027-01-08.* This was `docs/checking.md` at 8ccd8fbc. It is kept for its past runs, misses and methods.

This page is for someone who must decide whether to trust [the promises](../docs/promises.md), or who wants to try to break them.
Tests are in [test/](../test), or in [internal/testing/sim](../internal/testing/sim) if marked *sim*.

| promise | its main tests |
|---|---|
| 1. Success means safe at both sites | `TestEverySavedFileIsOnEachSitesOwnDisks`, `TestAFullSiteGivesENOSPC`, `TestAnAppendToASingleSiteFileTakesItsBaseAlong`, the end of every `twinfs-test check`, and *sim* `TestEveryMachineLosesPower`, which alone loses unsynced writes |
| 2. An open sees the last close | `TestThePromisesHoldThroughAFailoverAndTheLossOfASite`, `TestAnEarlierTruncationErasesNoLaterSave`, [test/posix](../test/posix), and *sim* `TestReadLeasesEndWithTheWriteLease` |
| 3. At most one site takes writes | `TestTheLinkIsCutOneWayOrBoth`, `TestSavesInFlightHappenExactlyOnceThroughAFault`, `TestASaveThatIsCutOffFailsAndIsNeverAppliedLater`, `TestASaveThatWasGivenUpDoesNotOverwriteALaterOne`, `TestSessionsExpireDuringACut`, `TestAFormerSoleSiteDoesNotTakeOverWithAnEmptyWitness`, `TestTwoHistoriesAreKeptUntilAnOperatorChooses`, and *sim* `TestAWitnessBackFromABackup` |
| 4. Single-site saves need the witness, and are marked | `TestEitherSiteDies`, `TestASiteIsDownAndAStoreAtTheOtherIsWiped`, `TestSingleSiteFilesAreCopiedWhenTheSiteReturns`, `TestASaveThatStraddlesASitesDropIsMarkedSingleSite`, and *sim* `TestASiteCanTakeOverFromTheMomentThatItCountsAsUp` |
| 5. Closed files can be read from any site that is up | `TestASiteAndTheWitnessAreBothDown`, `TestASiteThatIsCutOffAgainWhileCatchingUpServesWhatItHas`, `TestCommandsFlagOrRefuseAnswersAtACutOffSite`, `TestAChangeThatOutlastsACutGoesToTheFileThatNowHasTheName`, `TestAStaleLinkOrDescriptorLeadsNoChangeAstray` |

Each row of [the table of faults](../docs/promises.md#what-happens-when) is a test in [test/failover/faults_test.go](../test/failover/faults_test.go), on real processes and mounts under load.
No test asserts its times.

| fault | `twinfs-test check --faults` |
|---|---|
| a store dies, hangs, fills or corrupts a block | `store-dies`, `-hangs`, `-fills`, `-rots`, `-loses-disk` |
| a site's stores are all full | `site-fills` |
| a site's stores are all dead | `site-loses-stores` |
| a metadata server dies or hangs | `meta-dies`, `-hangs`, `-stutters` |
| a voter, or a site, returns on an old or empty disk | `voter-loses-disk`, `site-loses-disks` |
| the witness dies, then a metadata server | `witness-then-meta` |
| either site dies | `site-dies`, `site-hangs` |
| the link is cut, one way or both | `link-cut`, `link-cut-one-way`, `long-cut` |
| the lease holder's site is cut off from everything | `holder-cut-off` |
| one site's path to the witness is cut | `witness-path-cut` |
| a site and the witness are down | `site-and-witness` |
| a site is down, and a metadata server at the other is lost | `sole-site-loses-meta` |
| a site is down, and the other nodes restart one by one | `sole-site-restarts` |
| the sole site dies, and the stale one returns | `stale-site-returns`, `old-witness` |
| the lease holder dies while contents are owed | `holder-dies-in-catch-up` |
| every process dies at once | `everything-dies` |
| `twinfs switchover` | `switchover` |
| 1% loss, a full link, busy processors | `bad-link`, `none` |

## The check

    go run ./cmd/twinfs-test check --for 5m

starts a grid, and works at both sites through mounts, gateways for HTTPS and for S3, and the Go client: new files of up to 32 MiB, contended
overwrites, writes in place, appends with `fsync`, renames into place, exchanges of directories, removals, `mkdir`, `O_EXCL`, a counter
under `flock` and one under ETags, files held open, and `chmod` of directories that another mount has a lease through. Meanwhile it inflicts the faults
in [the table](../internal/testing/faults/table.go): those above, faults of disks and of clients, cuts and hangs that end at any moment,
and `storm`, which piles faults on one another. After each, the grid must get every file back
to both sites by itself. Last it kills every server in mid-save, and reads everything from each site alone.
Then `fsck` compares the servers, recounts every quota and looks for every copy.

Every call is recorded with its result and times. The judge requires that:

- each read is one whole save, and unflagged answers fit one order of the calls (porcupine);
- flagged answers miss nothing from before the fault, and nothing confirmed is missing at the end;
- appends, names and locks behave as if each call happened once, and refused calls never;
- a call whose outcome is unknown undoes none that began after its error;
- only one site confirms changes while the link is cut, and none when no change can be safe;
- marks name both sites, or exactly the one that is left. One may leave out a site where a store has stopped and started since its save began;
- no error or flag occurs but those in the table. Short cuts, flapping, the `timed-` faults, `storm` and the faults that leave a site without
  some contents allow `EROFS` and `EIO` anywhere while they last.

A mount that writes behind works beside them at each site, with [a judge of its own](../internal/testing/check/behind.go). One program makes random calls,
and a model says what each must answer. A strict client must then find the folder as it was after some call since the last `close` or `fsync` that
succeeded. If that is not the last call, the mount must have died, or have been frozen or cut off and fail the next `fsync`.

A seed repeats the faults and the work, but not their timing. A failure keeps its record and logs. The lab
cannot cut power or step a clock.

On separate machines, with faults from outside:

    twinfs-test check record /mnt/grid/run1 --name $(hostname) --for 5m --out $(hostname).jsonl   # on each client
    twinfs-test check audit /mnt/grid/run1 --out audit.jsonl client*.jsonl                        # after the faults
    twinfs-test check judge --skew 30ms --allow errors *.jsonl

The judge then does not know when faults were in place, so it cannot check marks or the two sites' turns directly,
unless it is also given a record of the faults. That starts with the line `{"version":3}`, and has an `{"episode":...}` for each fault and any
number of `{"window":...}`, with [these fields](../internal/testing/faults/faults.go). `--pauses` then prints each fault's longest calls.
With `--in-grid` and `--gateway`, `record` and `audit` work through the Go client and a gateway too. With `--behind`, `record` also works through a mount that writes behind.

### What it has found

The first 28 runs, with 14 seeds, judged 4.2 million calls through 403 faults, on one overloaded machine. None showed
a lost change, a change made twice, an unflagged old answer, or two sites writing. They found these, now fixed:

| what a client saw | why | test |
|---|---|---|
| read-only for good, after a site died in a two-site grid | the other had rejoined a moment before it could take over | *sim* `TestASiteCanTakeOverFromTheMomentThatItCountsAsUp` |
| one writer's file with another's tail | both made the name at once, and the maker had nothing to truncate. A local disk does the same, and mounts now do | |
| a generation cut short | `fstat` measured one, and the read fetched the next | removed, since a file that is changed in place now [changes under its readers](../docs/posix.md#what-holds) |
| a mark that named a dead site | a small save was numbered before the drop, and committed after | `TestInlineBytesAreNotSaidToBeAtASiteThatHasBeenDropped` |
| `EIO` during a one-way cut | the cut-off site still heard of generations that it could not fetch | *sim* `TestASiteThatCanOnlyListenKeepsWhatItCanServe` |
| `EIO` as a long cut healed | it seems, a server catching up showed old states with deleted contents | *sim* `TestAServerGivesNoFlaggedAnswersAsItStartsToCatchUp` |
| `EIO` from rot that had been found | a store reported one bad copy for each commit | `TestOneReportOfDamageDoesNotWaitForAnother` |
| `EIO` while the last server restarted | flagged reads did not wait for it | `TestFlaggedReadsWaitOutARestartOfTheLastServer` |
| `ESTALE` at a stale site | it called a file gone that it had never had | `TestOnlyACurrentServerCanSayThatAFileIsGone` |
| `ESTALE` under an exchanged directory | the kernel will not move a directory in its cache while another rename waits | `movedDirectoryIsFound` in `TestMounts` |

Six new seeds then passed, with 938,661 calls through 67 faults.

## The check against the saved list

[test/audit](../test/audit) judges real processes against [a frozen list of 91 promises](../test/audit/PROMISES.md). Someone who wrote none of the code repeated it
on commits from f7c2a062 to 74ce7576, while fixes were landing and afterwards, on one overloaded machine with its disks in memory. Nothing was reported as doubtful.

| run | commit | seed | calls | faults | outcome |
|---|---|--:|--:|--:|---|
| load: servers, sites, paths | f7c2a062 | 3001 | 233,560 | 59 | PR43, by X170 |
| load: slow, disks, clients, overlap | 580bc592 | 3004 | 232,280 | 132 | PR32 and PR43, by X170 |
| load: overlap, paths, clients, sites | 3f207b27 | 3005 | 170,187 | 54 | PR8 and PR27, unsettled |
| load: servers, disks, slow | 51a16ef3 | 3006 | 142,800 | 82 | PR30 and PR32, by X170 |
| load: the episodes that had shown X170, after its fix | 0db5962b | 3004 | 41,134 | 11 | held |
| all 44 stories | f7c2a062 to 3f207b27 | 3002, 3003, 3011 to 3013 | 666,398 | 166 | held |
| load: a third of the episodes | 74ce7576 | 4001 | 151,069 | 41 | PR23, by a mistake of the audit's |
| load: another third | 74ce7576 | 4002 | 143,773 | 66 | held |
| load: the last third | 74ce7576 | 4003 | 140,939 | 89 | held |
| 23 of the stories | 74ce7576 | 4004 | 44,215 | 62 | held |

The load reached all 49 episodes, and again on 74ce7576, and 194,544 files and listings were read back from a site alone. **No run showed a loss, an unflagged old answer or two sites writing.**
Seven of the new stories were also run on 0f0cbb5, where they fail. One failed once here through a mistake of its own, which was put right.

- [X170](bugs/X170-failed-sync-write-is-reported-again.md) was a needless `EIO`, and is fixed.
- PR8: two S3 reads got 503 at once, instead of waiting, in a moment when every metadata server was dead. [X171](bugs/X171-a-proof-does-not-wait.md) is the likely cause, and is fixed.
- PR27: one flagged history lacked a version. Its listing and its read of the file probably fell either side of a heal, but the record cannot show that.
  The audit now [reads the file first](bugs/X172-three-mistakes-of-the-audit.md), and it did not recur.
- PR23: a client of the audit's changed its model of a file, and skipped the call. A replay of the calls that it did make gives exactly what both sites held.
  In the same run one read of `@TIME` during a cut found an empty file, and went unjudged, since the audit failed to record it. Both mistakes have been put right since.
- Not checked: PR80, since it needs a modified client; the limits of PR81; the cost of PR15; PR13 and PR14 at scale; upgrades (PR36); MPI and HDF5 (PR55); the Go client (PR56);
  third-party copies (PR61); lost attributes (PR63); posing as a server (PR73); the cache on disk (PR83); `node replace` (PR87); cuts of over a minute (PR51); and power cuts.

### After the second fixes

Two more people who wrote none of the code repeated it, on one overloaded machine, while fixes were landing.

| run | commit | seeds | calls | faults | outcome |
|---|---|---|--:|--:|---|
| load: all 49 episodes | d42ff00f | 5001, 5003, 5005, 5007 | 675,905 | 300 | PR25 and PR27, by X535; and three mistakes of the audit's |
| all 44 stories | d42ff00f | 5002, 5004 | 302,448 | 129 | held |
| a checker of the tester's own, with an upgrade | d42ff00f | 5010 to 5013 | 48,092 | 376 | held |
| load: all 49 episodes | 09cdccf0 to e6d9883f | 6001, 6004, 6007, 6009, 6011, 6012, 6015, 6016 | 714,783 | 383 | held, once one of those mistakes was put right |
| all 44 stories, some again | 09cdccf0 to e6d9883f | the rest of 6002 to 6014 | 717,865 | 256 | one did not finish, by X557; it holds since that was fixed |

None of these runs showed a loss, an unflagged old answer or two sites writing. **But testers who read the code, and aimed at what they saw, found both losses and unflagged old answers,** and each round of them found more in the last round's fixes.
[X556](bugs/X556-writes-wait-for-a-missing-voter.md) breaks PR10, PR11 and PR34 after some double faults. What was not checked is as above.

### After the third fixes

Two more people who wrote none of the code repeated it, on one overloaded machine. The second did so while fixes were landing, with the disks in memory, and had nothing reported as doubtful.

| run | commit | seeds | calls | faults | outcome |
|---|---|---|--:|--:|---|
| load: all 49 episodes | 31694a07 | 8001, 8008 | 378,261 | 162 | held |
| 43 stories | 31694a07 | 8005, 8006 | 487,784 | 127 | PR45 once, as on a local disk |
| the first tester's own loads, with simulated power cuts, an upgrade and a long cut | 31694a07 | | | | held |
| that tester's aimed scripts | 31694a07 | | | | PR1, PR6 and PR20, by X903; PR18 and PR49, by X909 |
| load: sites, overlap, clients | 6f4be6eb | 9001 | 140,794 | 59 | held |
| load: servers, paths | 4e0ef337 | 9002 | 79,595 | 27 | held |
| load: disks, slow | eeeba3c3 | 9003 | 118,708 | 74 | held |
| load: 13 of the episodes again | 461f1da0 | 9004 | 106,350 | 50 | held |
| 43 stories | 50573942 to eeeba3c3 | 9010 to 9015 | 345,074 | 127 | held |
| 11 new stories, and PR45's again | 4930d75d to 142638a2 | 9021 to 9025 | 66,462 | 95 | held, once mistakes in four of the new ones were put right |
| 7 stories of promotions, restores and lost disks, again | 06369cf9 | 9041 to 9043 | 427 | 60 | held |

Seeds 9001 to 9003 reached all 49 episodes. **The load and the older stories passed on 31694a07, which could lose confirmed data by [X903](bugs/X903-inline-bytes-in-a-second-absence.md) and give one lock twice by [X909](bugs/X909-a-stuck-primary-took-all-locks.md).**

- [Seven new stories](../test/audit/relapses.py) repeat the requests and faults behind X801, X900, X903, X904, X909 and X912, and fail on 31694a07; and behind X535, which fails on 0f0cbb5.
- [Four more](../test/audit/transfers.py) try slow readers and the Go client (PR56), third-party copies (PR61), a sync's attributes (PR63) and the cache on disk (PR83). They have not been seen to catch a bug.
- The four mistakes were in setting up: two stories waited for gateways that they had stopped, one did not expect `ENOSPC` from a full site, and one copied a directory that its user did not own.
- PR45: a `sendfile` that raced a truncation to 92,085 bytes sent zeros from there to the end of that page. The kernel clears the page while it is being sent.
  The same race gave zeros in 516 of 75,309 reads on ext4, and in 361 of 71,388 on tmpfs, and none without the truncation. So the story asks for more than a local disk gives, and can report this again.
  It is unchanged, since an exception for just this race also excused four reads in each of two runs on 0f0cbb5, which may have been [true bugs](bugs/L7-the-kernels-size-and-pages.md).
- PR80 needs a modified client, so seven tests of [test/attack](../test/attack) were run instead, on eeeba3c3, and passed. They share code with twinfs.
- Not checked from 6f4be6eb on: the story of ten minutes; the limits of PR81; the cost of PR15; PR13 and PR14 at scale; upgrades (PR36); MPI and HDF5 (PR55);
  `node replace` (PR87); cuts of over a minute (PR51); power cuts; and [the open bugs](../docs/known-issues.md), at which nothing here is aimed.

### After the fourth fixes

Two more people who wrote none of the code repeated it, again on one overloaded machine. Nothing was reported as doubtful.

| run | commit | seeds | calls | faults | outcome |
|---|---|---|--:|--:|---|
| load: all 49 episodes | 6aae6b4b | 11001, 11002, 11005 | 902,253 | 410 | PR8 once, by X1093; and one mistake of the checker's |
| 55 stories | 6aae6b4b | 11003, 11004 | 746,846 | 183 | 54 held, and one broke off, as `node remove` waited |
| the first tester's own load | 6aae6b4b | 11101 to 11104 | 154,119 | 310 | no unflagged read was wrong |
| that tester's aimed scripts | 6aae6b4b | | | | PR27, by X1097; PR70, by X1080; and lesser ones |
| load: all 49 episodes | 5131530d, 7a480684, 7d59a0b4 | 12001 to 12003 | 742,497 | 328 | held |
| 55 stories | 5131530d, 4aa798ea | 12099 and up | 509,861 | 184 | held |
| 61 stories, seven of them new | 28a40b63 to e379e11f | 12401 to 12461 | 947,111 | 215 | 59 held, and two broke off |
| load: 37 of the episodes, by a third person | 3c7f122d | 13001 to 13003 | 302,747 | 125 | held |
| 61 stories | 3c7f122d | 13010 to 13070 | 235,588 | 219 | held |

One of those two was a race in the new story's setting up, which was put right. In the other, `node remove` had not ended after 120 s, in one run of four.
It followed three uploads that were killed, for which a removal waits ten minutes. That is [X1222](bugs/X1222-remove-waits-for-a-killed-upload.md), which is open.

Two small fixes came after the last of these runs: X1162 and X1165.

The audit found no loss and no wrong answer. But testers who read the code found both again.

### After the last fixes

Others who wrote none of the code repeated it once more, on the same machine.

| run | commit | seeds | calls | faults | outcome |
|---|---|---|--:|--:|---|
| load: 96 plays of the episodes | 05a17105 | 14001, 14002 | 707,331 | 313 | held |
| 61 stories | 05a17105 | | about 1,160,000 | 218 | 60 held, and one broke off (X1222) |
| three testers' own scripts and loads | 05a17105 | | | | 25 finds, among them losses with no fault |
| load: all 49 episodes | ba3f8456 | 14101, 14102 | 405,245 | 166 | **PR8** twice, by X1490 |
| 61 stories | ba3f8456 | 14110 to 14170 | 609,741 | 209 | 58 held; **PR25** and **PR45** once each; one broke off (X1222) |
| load: all 49 episodes, after the last fix | afb1632b | 14201 to 14204 | 366,500 | 184 | held |
| 61 stories | afb1632b | 14210 to 14270 | 919,095 | 219 | held |

- PR8: X1324's fix made reads fail after a heal, if the file had never been committed. That was fixed as X1490.
- PR25: four PUTs got 412 though flagged reads had shown their bytes. That is [X860](bugs/X860-refused-here-and-seen-there.md), which is open.
- PR45: a `sendfile` that raced a truncation sent zeros to the end of that page, as [before](#after-the-third-fixes).

The last two runs held, but nothing had been done about PR25, PR45 or X1222, which depend on timing. Their loads were short, and the story of ten minutes was not run.

**There has been no clean pass by the testers.** In every round, those who read the code found new losses and wrong answers, also in the fixes that they had just been given.
[The README](../docs/known-issues.md) lists what is left.

## The audit

[The latest audit](117-last-audit.md#later-the-audit-after-the-first-release) was of commit 1e7980d, on one machine: 641,000 calls through 81 faults, and four stories, with no violation.
Its first pass had found one wrong flagged read, which is fixed. Others are in [the journal](README.md#testing).

The audit described here was of commit ee9fa95. Someone who wrote none of it listed the promises from the documents, recorded what clients sent and got
back through faults, and judged the record. Beside `twinfs-test check`, on new seeds, there is a checker that shares none of its judging code, and there are attacks:

    TWINFS_TEST_LONG=1 go test ./test/oracle -v -timeout 0 -wide -each-site -for 10m
    TWINFS_TEST_LONG=1 go test ./test/attack -v -timeout 0

- [test/oracle](../test/oracle) works through mounts, Go clients and gateways, and strikes a site, which must then give back every
  confirmed file alone. It covers mappings, quotas, the trash, ACLs and the operator's procedures. It also hands files from client to client,
  and uses each name again after an error, through cuts, pauses and kills of 1 to 25 s.
- [test/attack](../test/attack) acts as a user with no rights, a modified client, a narrow token, a stranger, and a revoked user during faults.

That audit had four checkers, which [have since been merged](027-history-checkers.md) into these two.

| where | checker | calls | faults | violations |
|---|---|--:|--:|--:|
| one machine | `twinfs-test check` | 5,192,676 | 373 | 0 |
| | test/outside | 4,271,603 | 300 | 0 |
| | test/relay | 1,469,403 | 249 | 0 |
| | apart | 2,872,147 | 122 | 0 |
| separate machines | `twinfs-test check record` and apart | 1,171,398 | 17 | 0 |
| the same, with stepped clocks | the same | 1,006,657 | 20 | 0 |

**No run showed a lost file, an unflagged old answer or two sites writing, and no attack got in.** One run on separate machines was judged twice. Its faults
were first dated 0.53 s late, so saves made just after three heals looked like a second writer. Dated rightly, the same records pass, and the status, polled at both sites, never shows two primaries.

On one machine it ran for 60 minutes, with up to four checkers side by side. The attacks sent 393,000 made-up requests. One of their three runs
ended a test early, and failed: the attacker had used up its [1,024 sessions](../docs/security.md#limits-on-one-client), and was rightly refused another.

The separate machines were 15 virtual ones, with round trips of 9 ms. Servers and sites lost power, which dropped what was not synced. They were
paused, cut off for 5 to 18 s, and returned with old and empty disks. Clocks were stepped by 20 s to two days, the clients' too. Each run ended with all 15 losing
power under load. Then every file was read from each site alone, and `fsck --verify` found no damage. The clients' measured drift was taken out of the
records, and the judges allowed 3 ms.

### What the audits have found

**The audits up to 4c10953 missed real losses of confirmed data.** Their judges let a failed call take effect at any later time, and their loads left
a name alone after an error. `twinfs-test check`, relay and apart now all fail on 8eb92eb, from just before the first fix. [The journal](064-what-random-faults-missed.md) lists what they then found,
and the larger number of bugs that only reading the code found. All are fixed, but every reader found something. So a clean audit is evidence, and not proof.

| audit of | calls | faults | where |
|---|--:|--:|---|
| 4bce365 | 7.4 million | 846 | one machine |
| cc1b896 and those just before | 17.3 million | 1,405 | one machine, and 15 |
| 4c10953 and those just before | 27.5 million | 1,624 | one machine, and 15 |
| a89569a, which differs from ee9fa95 only in the Go client's listings | 7.8 million | 363 | one machine, and 15; no violation |

The first three found these, now fixed:

| what a client saw | why | test |
|---|---|---|
| 26,000 `EACCES`, and `EIO` at gateways | [grants and short-lived certificates went by wrong clocks](061-expiry-by-steady-clocks.md) | `TestWithoutAPrimaryGrantsEndByTheirOwnClocks`, `TestACertificateLastsAsLongAsItsTokenWhateverTheClocks` |
| one user's salvaged private file belonged to another | a forced promotion or a restore gave a uid twice | `TestAUserOfAForsakenHistoryIsNotNumberedAgain` |
| inode numbers were used again | one backup was restored twice | `TestTwoRestoresOfOneBackupNumberApart` |
| files in the trash could not be restored, or were not kept | their directory had been given a quota | `TestADirectoryThatBecomesAProjectKeepsItsTrash` |
| a token outlived a revocation | its time of issue was in the future | `TestATokenIsHeldToItsScopes` |
| a write left the set-group-ID bit | a later ACL overtook it | `TestRightsAreAsOnALocalDisk` |
| anyone could hard-link another's private file | the kernel leaves `fs.protected_hardlinks` to the file system | `TestForbiddenActsAreRefused` |
| `EIO` from `chmod`, while another program opened the file | a nil pointer | `TestALocalUserGetsNothingFromRootsMount` |
| `ESTALE` from `open` | it [lost the name](037-asynchronous-creates.md) to a symbolic link, twice | `TestRacingCallsGiveOnlyOrdinaryErrors` |
| `EIO` just after a site was started | the client had not dialled again yet | `TestAReadFindsAServerThatHasJustReturnedFromALongOutage` |
| "all safe", for a site or store just back on an empty disk | the membership [had yet to notice](001-status.md) | `TestTheStatusDoesNotCallAWipedSiteSafe` |

One early run failed to become healthy, with seven small files unsettled. Its cause is not known, but [the ways that were found](044-inline-data.md) are closed.

### What was not audited

- Tokens, logins, quotas, the trash, ACLs, mappings, test/relay's load and the operator's procedures were tried on one machine only, where no
  power is cut and no clock stepped. Tokens came from a test issuer.
- `twinfs login` and `node add` were tried through a few faults by hand, at 9bcbf22.
- No machine was suspended, no client's clock was set behind the true time, and nobody mounted as an ordinary user.
- The disks were virtual. A power cut lost whole blocks that were not synced, and tore none.
- The grids had at most about 250,000 files, and no outage lasted over a few minutes. [scale.md](171-runs-at-scale-up-to-0.2.0.md) has larger ones.

## The simulation

[Whole grids](../docs/simulation.md) are simulated with the real servers and clients. The cores also have a simulation of their own, which is far cheaper:

    go test ./internal/testing/sim -run Chaos -seeds 100000 -timeout 0     # about an hour of one core

runs the real membership, replication, namespace and catalog on simulated clocks, network and disks. Voters lose
power, hang, stall, and return on empty or old disks. Stores die, fill, rot, and are wiped or rolled back, but
only one loses copies until repair has caught up. Throughout, every confirmed save must keep its bytes, and no
copy in use may be deleted. When the faults stop, the grid must get to exactly one sound copy of everything at
each site, with a consistent catalog.

After the last fix that it led to, 115,200 seeds passed, 1 to 100,000 among them, and none failed.

The goroutines of `meta`, `repair` and `store` have stand-ins there, and no reader holds an old generation.
Whole-grid tests cover those.

## The checks can fail

Each of 25 guards was removed in turn. Five went unnoticed until checks were added for them.
[The journal](034-mutation-testing.md) has them all.

| broken on purpose | caught by |
|---|---|
| reply before the far sync | the first seed |
| skip an fsync | the power-loss tests of `journal` and `disk`; a test of `durable` |
| skip the epoch check | seed 353, and a story; at a store, a test of `disk` |
| ignore the write lease, or a read lease | the first seed |
| trust an old witness | *sim* `TestAWitnessBackFromABackup`, and none of 400 seeds |
| drop the stale flag | `twinfs-test check --faults link-cut` |
| repeat a change; skip comparing journals; commit a lost copy | seeds 1, 215 and 10 |
