# 34. Mutation testing: removing guards to see that the checks can fail

*2027-01-04.*

## The problem
A check that has never failed may be unable to. So 25 guards were removed, one at a time, by building with
`go test -overlay`. Each build of the protocol or the rules ran the simulation's scripted tests, or
*stories* (3 s), and its random ones with seeds 1 to 400. The others ran their own package's tests, or
`twinfs check`.

| what was broken | first seed | also caught by |
|---|---|---|
| commit without the far site | 1 | 34 stories |
| a follower acknowledges before its sync | 1 | 12 stories |
| no fsync of the journal | | `TestTornTailIsCutAndNeverComesBack` and two more |
| no fsync of a pack; of a large copy | | `TestPowerLossAtAnyMomentKeepsEveryPromise`, each in 0.2 s |
| no fsync of the membership's file | | \* `TestContentsAreSyncedBeforeTheyGetTheNameAndTheNameAfter` |
| a voter acknowledges a membership without saving it | none | \* `TestAMembershipSurvivesAPowerCutAsItIsCommitted` |
| a follower takes an older epoch | 353 | \* `TestAFollowerRefusesADeposedPrimary` |
| a store takes an older epoch | | `TestDeposedPrimaryIsRefusedEvenAfterPowerLoss` |
| the write lease never ends | 1 | 22 stories |
| a read lease never ends | 1 | 17 stories |
| voters keep their promise for a quarter of the time | 7 | 7 stories |
| leases are stretched by 6%, not shortened | 5 | 15 stories |
| a restarted voter forgets its promise | 174 | `TestARestartedVoterWaitsOutItsPromise` |
| a dropped server's read lease is not waited out | \* 139 | \* `TestADroppedServersReadLeaseIsWaitedOut` |
| the witness trusts its disk | none | `TestAWitnessBackFromABackup` |
| the absent site has two voices | none | \* `TestTheAbsentSiteHasOneVoice` |
| a restarted voter's old answer counts | | \* `TestAnAnswerDoesNotCountOnceItsGiverHasRestarted` |
| a newer journal does not stop a candidate | 215 | `TestAnOldDiskThatIsStillListedAsInSync` and one more story |
| outcomes are not looked up | 1 | 18 stories |
| a receipt for a lost serial is committed | 10 | 1 story |
| a receipt below the floor is committed | 3 | 1 story |
| two copies at one site pass as two-site | none | 2 stories |
| an overtaken single-site save is confirmed | 5 | no story |
| the stale flag is dropped | | `twinfs check --seed 1 --faults link-cut`: 5,621 violations in 70 s |

A seed takes about 35 ms. Seeds change meaning whenever the code does.

## What got through
A star marks a check that was written because of this. Five breaks passed everything at first, and the
follower's epoch check fell only to one seed in 400. Random faults are poor at guards that need three things
to go wrong in order, so those have stories. No fault had ever stalled a disk, so the code for a server that
is slow but not silent had never run in the simulation; now one does.

Two early tries changed nothing that matters, since a second guard stood behind the first. A follower that
does not save Raft's entries has already saved them from gossip. A role that outlives its lease is checked
against the time again.

## What the trials found in the real code
- **A late registration could have a file's last copy deleted** (seed 27495, the only one of about 70,000).
  The registration came from a store process that had since died, and wrote off copies that its successor
  had taken. The sweep then deleted them, even the last. Remembering a store's old processes would not help,
  since the late one may never have been seen. Now the store's listing overrules the record of what was
  lost.
- **A follower with a slow clock gave out dead grants.** Set back two hours on a machine of its own, it
  caused 65 `EACCES` in eight seconds. Grants now expire by a clock that never steps, which each primary
  passes on.
- **A restored site could forget a newer journal:** see [entry 7](007-promotion.md).
- **A store's backup could bring back deleted copies unnoticed,** if the catalog knew of nothing newer there.
  Listing every store at every restart would cure that, at a cost that follows the namespace. Instead the catalog
  keeps the number of the write that made a store's last deletion, and sweeps a disk that has made fewer.
