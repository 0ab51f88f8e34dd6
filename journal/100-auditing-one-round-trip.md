# 100. Auditing one round trip from either site

*2027-01-05.*

**Problem.** A client at the far site now takes a reply as final [before the primary knows of the commit](093-far-site-commits.md), and its
[receipts go straight to the primary](095-receipts-go-to-the-primary.md). Someone who wrote none of that checked it against [the promises](../docs/promises.md),
with a recorder and a judge that share no code with twinfs.

## What was checked

Five mounts (two at each site, one at a centre) saved new files of 8 bytes to 256 KiB in held and shared directories. They changed 13 names in nine ways, raced to
create names, and appended to two logs. Others read at once, and 74,000 of those reads began within 2 ms of a reply at Southmere. Northgate led at the start of each fault.

| promise | what the judge required of the record |
|---|---|
| 1: safe at both sites | Every confirmed change is read back whole while a site is dead or wiped, and at the end from each site alone, by a new mount. |
| 1: after `EIO` | The change happened once or not at all, never in part, and never over a later one. |
| 2: an open sees the last close | No unflagged answer is older than a confirmed change, or than another's earlier answer. That goes for names, links, times and attributes too. |
| 3: one site writes, exactly once | Only one site confirms during a cut. `EROFS` changed nothing. Each name has one winner, and each appended record is there once, in order. |
| 4: marks | A file saved while a site is dead does not name that site. The grid gets back to two sites by itself. |
| 5: stale reads | A flagged answer has all that was confirmed before the fault. |
| "go on" | No error and no flag, except in a cut. `EROFS` comes within 10 s. |

The faults were kills, pauses and wipes of sites, servers and stores, switchovers, and cuts. One cut loses only what Southmere sends, so that its clients hear of commits
that the primary never does; either site was then killed. A link of 60 ms widens that moment.

| build | link | calls | episodes | found |
|---|---|--:|--:|---|
| before the fix below | 9 ms, at times 120 | 209,000 | 34 | nothing |
| before | 60 ms | 368,000 | 16 | **a site that did not rejoin** |
| after | 60 ms | 195,000 | 32 | nothing |
| after, at d9ef2ba | 9 ms | 204,000 | 26 | nothing |

**Nothing was lost, and no answer was wrong.** `fsck` found no damage after any run. The machine was heavily overloaded by other work throughout.
In the first run, five old answers came just as a cut healed, and before the separate call that asked for their flag, so they cannot be judged. The recorder then asked
both before and after, and there were no more.

**Can it fail?** A primary that read only its own commits gave 31 violations in 15 s. A client that took every early reply as final was not caught, in one kill:
such a reply arrives with its record, which both of Northgate's servers have too. Only the simulation's power cuts can show that.

## Killing a site under load

An outside benchmark saved files of census sizes from both sites for 15 s, at 9 ms. A site was killed after 6 s, and stayed dead while every byte was read back.
The pause is the longest save of a lone writer beside it, and was the same at both sites within 0.06 s.

| files a second | pause if Northgate (the primary's site) dies | if Southmere dies |
|---|--:|--:|
| 3,000, own directories | 1.84 s | 1.57 and 1.87 s |
| 3,000, shared directories | 1.68 s | 1.65 s |
| 3,000, renamed into place | 1.84 s | |
| 2,000, up to 256 KiB | 1.73 s | 1.64 s |

None of the 330,000 saves failed or was lost. Timed from when it was due, the slowest took 2.03 s, or 2.98 s with renames, where the busy machine could not keep up.
Higher rates were not tried.

## A returning site could stay out for as long as the grid was busy

After five seconds away, Northgate had every record within a round trip, and yet the grid stayed single-site for 150 s, until the load stopped. Other returns
took 20 to 90 s. No answer was wrong, but 22,000 files were at one site for no reason.

A follower that lacks commits is marked so, until it acknowledges the newest. While commits do not wait for it, under steady load, it never does. The primary
did start to wait for it, but its next review took the mark for a fault, and left the follower out for another second. It got in only if its
acknowledgement beat that review. At 9 ms and a light load it soon did, and the exact simulation's clients pause too often to show it.

| option | |
|---|---|
| ignore the mark while a follower is joining | One that restarts on an empty disk just then would hold up commits until it counted as too slow (reasoned). |
| **clear the mark when commits start to wait for it** | It is still listed only once it has every commit, and a restart marks it again. |

*sim* `TestASiteRejoinsAGridThatNeverPauses` failed before at 9, 59 and 129 ms. On the real grid at 60 ms, a whole episode, from the kill to every file
being at both sites again, now takes 10 s.

**Wrong guesses.** The pacer was blamed first, and then a chase after records that had left memory. Logging each condition for joining showed that all held.
The new story first failed with the fix too: that simulation reorders messages, which no connection does, and on a long link each costs a round trip.

## Left open

- When the link's round trip jumped from 9 to 120 ms, some saves took up to 10 s, though none failed. The pacer probably takes the longer path for a queue. That was not confirmed.
- Locks, mappings, the gateway, the Go client and power cuts were not in this audit. Few reads were answered from a mount's cache, since the names changed so often.
