# Auditing one round trip from either site

**Problem.** A client at the far site now takes a reply as final [before the primary knows of the commit](the-far-site-commits.md), and its
[receipts go straight to the primary](receipts-go-to-the-primary.md). Someone who wrote none of that checked it against [the promises](../docs/promises.md),
with a recorder and a judge that share no code with twinfs.

## A returning site could stay out for as long as the grid was busy

After five seconds away, Northgate had every record within a round trip, and yet the grid stayed single-site for 150 s, until the load stopped. Other returns
took 20 to 90 s. No answer was wrong, but 22,000 files were at one site for no reason.

A follower that lacks commits is marked so, until it acknowledges the newest. While commits do not wait for it, under steady load, it never does. The primary
did start to wait for it, but its next review took the mark for a fault, and left the follower out for another second. It got in only if its
acknowledgement beat that review. At 9 ms that hid the bug on real grids, and the exact simulation's clients pause too often to show it.

| option | |
|---|---|
| ignore the mark while a follower is joining | One that restarts on an empty disk just then would hold up commits until it counted as too slow (reasoned). |
| **clear the mark when commits start to wait for it** | It is still listed only once it has every commit, and a restart marks it again. |

*sim* `TestASiteRejoinsAGridThatNeverPauses` failed before at 9, 59 and 129 ms. On the real grid at 60 ms, a whole episode, from the kill to every file
being at both sites again, now takes 10 s.

**Wrong guesses.** The pacer was blamed first, and then a chase after records that had left memory. Logging each condition for joining showed that all held.
The new story first failed with the fix too: that simulation reorders messages, which no connection does, and on a long link each costs a round trip.
