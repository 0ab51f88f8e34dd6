# 1. `twinfs status`: whom it asks, and how it stays true

*2027-01-04.*

## `twinfs status` asks every metadata server (2027-01-04)

**Problem.** Status is needed most when there is no primary to ask. The choices below were reasoned, not measured.

- Asking through the usual routing would wait out a failover and then fail.
- Waiting for all four answers would make every status slow for as long as one server is dead.
- Stopping at the primary's answer cannot tell a dead site from a cut link, and those need different remedies.

So all four are asked at once. Once a serving primary has answered, the
others have 200 ms to speak for themselves. With no primary the wait is 1.5 s, the newest view is used, and the mode is
read-only whatever that view says: only a server under the lease can vouch for anything else.

The status's wording is a pure function of the answers, so each fault has a test that needs no grid.

**A wrong guess.** At first a primary that heard every voter ended the wait, and the membership's word was taken for who was
in sync. But a node can be wiped and started again faster than it is missed. For 40 to 400 ms the status then said that
all was up and safe, and a script that took the other site away on that word got `EIO` for all 300 files.

- Asking each server about itself, and having the primary doubt any that has not shown its journal again, closed that
  gap for the far site.
- A gap of 30 ms remained when the wiped site had held the lease: a small journal was copied back before the stores had
  told the new primary of their empty disks. So a primary now gives no status in its first 300 ms.
- A gap of 40 ms remained for a lone store, which `twinfs check` then hit. So a store is `unknown` from when its stream
  ends.
- Counting unheard stores as single-site files was rejected: it would raise a false alarm after every failover.

**Later.** Its sentences about saves and remedies were written by hand for each fault, and some were false. They are now [computed](001-status.md).

## Status that follows the servers' rules (2027-01-05)

### The problem
A review found `twinfs status` saying "Saves go on" with one store left at the sole site, where every save fails. It also said that a restarted
witness is not enough, which is true with two sites in sync and false with one. Each sentence had been written for one row of the fault table,
and was tested against made-up answers. So the tests showed that it said what we meant, and not that we were right.

### Options (reasoned)
1. **Add the two missing cases.** There are 32 sets of stopped voters for each membership, and we had been wrong about a common one.
2. **Have the command try a save.** It would be true, but a status must not write, and it could not say what would help.
3. **Compute both answers, from the servers' own rules.** Chosen.

- **Saves.** `wire.Sites.CoveredBy`, which the primary applies to a save's receipts, is applied to the stores that are up and have room. `init` warns by the
  same test. A store that has only just fallen silent makes the answer "unknown".
- **Remedies.** `replication.Outlook` tries every set of stopped voters, and reports the smallest that would be enough. It calls the membership's own rule for when a
  restarted voter may vote. It restates the rule for who may become primary, in five lines, since the real one needs a live replica.

### How it is held to the truth
`TestTheStatusKnowsWhichVotersAreEnough` runs the real protocol in the simulation, from four starting states. It stops each set of voters, asks the status,
starts each part of that set, and compares: 356 cases. Our first version was wrong in nine, all with an empty witness:

- A witness that has recovered is no longer empty, and can then vouch for others. Recovery had to be repeated until nothing changes.
- A witness that stopped while empty will come back empty. The last word that was heard from it says so.

`TestTheStatusSaysWhatSavesAndReadsMeet` takes a real grid through the faults of stores, gateways and a sole site, and tries a save after each status.

### What it does not know
It assumes that a stopped voter comes back on the disk that it had, and that no change of the membership was under way. Where the silent voters are themselves enough to go on,
it now says that they may be taking writes. While any store does not answer, it no longer says that every file is safe at both sites.
