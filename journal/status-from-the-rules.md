# Status that follows the servers' rules

## The problem
A review found `twinfs status` saying "Saves go on" with one store left at the sole site, where every save fails. It also said that a restarted
witness is not enough, which is true with two sites in sync and false with one. Each sentence had been written for one row of the fault table,
and was tested against made-up answers. So the tests showed that it said what we meant, and not that we were right.

## Options (reasoned)
1. **Add the two missing cases.** There are 32 sets of stopped voters for each membership, and we had been wrong about a common one.
2. **Have the command try a save.** It would be true, but a status must not write, and it could not say what would help.
3. **Compute both answers, from the servers' own rules.** Chosen.

- **Saves.** `wire.Sites.CoveredBy`, which the primary applies to a save's receipts, is applied to the stores that are up and have room. `init` warns by the
  same test. A store that has only just fallen silent makes the answer "unknown".
- **Remedies.** `replication.Outlook` tries every set of stopped voters, and reports the smallest that would be enough. It calls the membership's own rule for when a
  restarted voter may vote. It restates the rule for who may become primary, in five lines, since the real one needs a live replica.

## How it is held to the truth
`TestTheStatusKnowsWhichVotersAreEnough` runs the real protocol in the simulation, from four starting states. It stops each set of voters, asks the status,
starts each part of that set, and compares: 356 cases. Our first version was wrong in nine, all with an empty witness:

- A witness that has recovered is no longer empty, and can then vouch for others. Recovery had to be repeated until nothing changes.
- A witness that stopped while empty will come back empty. The last word that was heard from it says so.

`TestTheStatusSaysWhatSavesAndReadsMeet` takes a real grid through the faults of stores, gateways and a sole site, and tries a save after each status.

## What it does not know
It assumes that a stopped voter comes back on the disk that it had, and that no change of the membership was under way. Where the silent voters are themselves enough to go on,
it now says that they may be taking writes. While any store does not answer, it no longer says that every file is safe at both sites.
