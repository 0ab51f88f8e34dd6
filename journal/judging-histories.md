# Judging what clients saw

## The problem
The promises are about what programs see, so the check may use nothing else. A history has hundreds of
thousands of calls, some with unknown outcomes, and answers flagged as stale, which are allowed to be old.

## Options (reasoned, not measured)
1. **One model of the whole file system, for the linearizability checker porcupine.** It covers any order of
   any calls, but the search grows with every call whose outcome is unknown, and a failure names nothing.
2. **Plain rules only,** such as "no read is older than a save that ended before it". They name the two
   calls at fault, but miss a pair of readers who go back in time during one save.
3. **Both, for each name by itself.** Chosen. The rules run first, and the search only if they pass.
   Contended files change their names every 8 s, which keeps each search short, and lets clients on different
   machines meet without talking.

A flagged answer is not simply excused. Each fault starts from a healthy grid, so even a flagged answer
must have all that was confirmed before it. The same rule judges the reading of each site alone.

Faults come one at a time, each with a list of the errors that it excuses. Overlapping them at random finds
more strange states, but then every error is excused. So one fault, `storm`, does that, and the rest are
strict.

## Wrong guesses
- An errno has no flag, so the check asks a directory whether the mount is stale. It first asked the file's
  own directory, and took any failure for "stale". Losing a whole directory thus passed. The test that
  removes one on purpose caught that.
- We expected the finds to be in failover. The first needed no fault at all: two programs made one name with
  `O_TRUNC`, and the maker, with nothing to truncate, closed last and left the other's tail. A local disk
  does the same. Always truncating would lose the ranges that other ranks of a job had saved meanwhile, so
  the maker's first save truncates only if another save has replaced the file whole.
- We let a call with an unknown outcome take effect at any later time, as linearizability does, and so [missed a real loss](changes-that-arrive-late.md).
  Now it must come before any change that begins after its error. That alone would have found little, since the load had moved on to other
  names by then. So a client at the other site now changes each such name again.
