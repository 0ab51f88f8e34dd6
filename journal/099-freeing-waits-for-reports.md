# 99. Freeing waits for every client's report

*2027-01-05.*

## The problem
In the simulation, a mount opened a file and was paused for 10 to 14 s. The file was removed, and when the mount woke, its descriptor gave
`ESTALE`. An open tells the primary nothing, since a follower or the mount's own cache answers it. The client lists its open files within 2 s,
and the primary freed whatever nobody had listed for `grace`. That was a guess that every client is running and in reach. With the default of 30 s,
a cut or a pause of that length lost any file that had been opened just before it, and likewise the old generation that a reader had.

## The options (all reasoned)
- *A longer grace.* It would have to be `session_autoclose`, so space would always take 10 minutes to come back.
- *Tell the primary of each open, and wait.* An open at the other site would cross the link, and none could be cached.
- *Stop the grace's clock while any client is silent.* Among thousands of clients one always is, so nothing would ever be freed.
- **Free only what died before every session's last report but one.** Chosen. The last report proves nothing, since it may have been written
  before the pause. The rule covers removed files, replaced generations and uncommitted uploads. Taking a dead copy back does not wait for it.

A session whose last report named no file ends after `session_timeout`, so that short programs which exit without closing do not pile up.
A mount therefore lists its root as open. It always has a session, and keeps it through a silence of `session_autoclose`.

## The price
While every client reports, the wait is under 20 s, which `grace` hides. A mount that is killed or cut off delays the freeing of
stores' space by up to 10 minutes, as it already did after a failover. Quotas are not affected. No client can delay it by more than 11 minutes.

## Not covered
A Go client or gateway that has reported no open file, opens one, and falls silent within 2 s keeps that file for `session_timeout` only.
A client with no session, which is one in its first 2 s or one whose session has ended, has only `grace`. A mount reports as soon as it starts,
since one that was paused in its first 2 s lost its session, and a removed file with it.

**Later.** Such a client's first open [now waits for a report](bugs/X536-frozen-just-after-a-first-open.md).
