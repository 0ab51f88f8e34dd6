# 288. A shorter manual

*2027-01-08.*

**Problem.** The README, the changelog and `docs/` had grown back to 35,800 words. The goal is under 30,000, with no fact lost.

| option | outcome |
|---|---|
| Drop articles and verbs | No. The pages are already dense. |
| Cut limits and exceptions | No. They say where the promises stop. |
| Cut what `--help`, an error or another page says | Done. It was not enough. |
| Put the servers' formats beside their code | Done, for 3,000 words, which are moved and not saved: [a metadata server's](../internal/meta/FORMAT.md) and [a store's](../internal/store/disk/FORMAT.md). They must be kept current, so they are not in the journal. |

[Entry 186](186-what-left-the-operators-manual.md#which-copies-exist-repairmd) has the rules for counting and deleting copies. The rest of this entry is other detail that left the manual.

## How a site catches up

A missing copy is queued when it is found or when the file is saved, so nothing is scanned for. A returning metadata server catches up from the journal or, after a long absence,
fetches the keys that changed. Only an empty disk needs the whole namespace. Spare copies are removed last. `twinfs-test figures catch-up-cost` measures the cost.

## Space

`twinfs-test figures space` checks that space comes back after deletions. It allows each metadata server 128 MiB for its journal and a small namespace, a goal that the last run missed by 2%.

## The cores' simulation

It runs the real membership, replication, namespace and catalog on simulated clocks, network and disks. Voters and stores lose power, hang, and return on empty or old disks.
Every confirmed save must keep its bytes throughout. When the faults stop, each site must get to exactly one sound copy of everything.

## What the time of day decides

- A certificate is good from a day before it was issued until it expires.
- A token is judged by it if the issuer sends no `Date` header.
- A server that has lost track of those steady clocks, as when all have restarted, falls back on it. If it is an hour slow, grants and short-lived certificates last an hour longer there.
- Revoking a user's tokens covers those issued before the primary's time. If that was slow, set it and revoke again.
