# 93. The far site learns of a commit by itself

*2027-01-05.*

**Problem.** Every change from the site without the primary took two round trips: 20.1 ms for a small save, against 10.8 at the primary's
site. Its request crosses the link, and its record crosses back. At that moment the record is at both sites, yet the acknowledgement and
the reply cross again.

**Design.** The primary passes on how much its own site has synced, and the two far servers send each other their acknowledgements. Each then
makes the primary's own calculation (`cluster/replication/farcommit.go`). There were two ways to get the answer to the client.

| way | what it needs |
|---|---|
| the far server answers, from the outcome in the record | It must run the rules again for each change, check the session, and keep a list of who waits for what. Its answer could differ from the primary's. |
| **the primary sends its reply early, and the far server says when the record is committed** | One number from the far server for a whole batch. The reply is the primary's own, and arrives with the record. |

The second needs no lease at the far server: that a record is committed stays true for ever. Only a change that succeeded, and was numbered
while saves needed both sites, is answered so. The ordinary reply still follows, so any fault in this costs only time.

**What it changed elsewhere.**
- The primary is now the last to know, so its reads wait for the pending records that they touch, as a follower's do. That removed a special case.
- A follower that acknowledged a record and came back on an old disk could lack a commit that the primary has not yet heard of. So it is
  not level until it has all that was passed on before the primary met it again.

**Measured** at 9 ms, one writer, p50 at the primary's site and at the other: a save of 4 KiB 10.8 and 10.9 ms; `O_EXCL`, close and rename
32.0 and 32.1 ms. A client at a centre gains nothing: asking a far server takes as long as the primary's own reply.

**Checked.** The exact simulation takes a commit at any server as a commit. Leaving out the standby, the neighbour, the follower's own sync or
the primary's is each caught within 40 seeds. The two guards against a neighbour that restarts on an old disk at that very moment are not caught
in 300, so each has a story of its own (`sim/farcommit_test.go`).

**Wrong guess.** A follower that was catching up reported an old record under the new epoch. No client could have been misled, but the new check
in the simulation refused it, and it now reports only records of the epoch itself.
