# What a server without a lease shows

## The problem
A follower learns that a record is committed half a round trip after the client does. If the primary's
site dies in between, or every machine loses power, the last confirmed files are in the follower's
journal but not known to be committed. With no majority, nobody can decide whether they are.

## Options (reasoned, not measured)
1. **Show only what is known to be committed.** Files whose `close` succeeded would be missing from the
   one site that is left, for as long as the outage lasts, though they are on its disks.
2. **Show the whole journal, flagged as possibly stale.** A reader may see a save whose writer got no
   answer or `EIO`, and which a later primary cuts. Chosen.

Reads of closed files must keep working from whichever site is up, and option 1 breaks that for the
newest files, which are the ones that people look for first. Under option 2, a change that was refused
with `EROFS` is in no journal, so it is never seen. Answers that are not flagged never rest on such
records.

**Later.** We had missed that the generation number of a save which is cut is given to the next save. A review reproduced two lost
updates from that. A lock taken on a descriptor that had seen the cut save read it again, as current. And `If-Match` with its ETag replaced the
different save of the same number. Now a view drops what a stale server showed at its next current answer, and a flagged version matches nothing.
The same review found that `twinfs cp` could remove a tree that a flagged listing had called a link, and that a listing lost its flag when the cut healed.
[test/staleanswers_test.go](../test/staleanswers_test.go) holds all four.

A forced promotion or a restore used numbers again too, and there nothing was flagged. A mount that held such a file open
[gave the lost save](../test/forced_promotion_test.go) to every later open, and a lost version matched a new save. A first fix had the view notice a lower layout
version, which left the versions wrong. Instead, the generations of older files now jump, as sessions and inodes already did. It costs one key's
look-up for each save that is not a creation.
