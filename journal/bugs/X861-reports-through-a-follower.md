# X861: a client that could reach only a follower could not keep what it opened

- **Found by** a developer, as the main part of [X402](X402-opened-after-losing-the-primary.md).
- **Seen:** a centre's mount is cut off from the primary's site, and later opens a new file through the other. The file is deleted while a site is short of room, and reads give `ESTALE`.
- **Cause:** only the primary took reports of open files, so that client looked like a dead one.
- **Fix:** it reports to a follower, which checks the list and passes it on (`meta/reports.go`). A follower shows new files only while it hears from the primary, so the path is there when it matters.
  Such a list may arrive late. So it only adds to the session's own (`sessions/passed.go`), and renews neither its locks nor its ten minutes.
- **Cost:** a new call between servers, in protocol 5, every 2 s for each such client. Release 0.1.0's servers refuse it, and nothing changes.
- **Tests:** `TestX861...` in `metaclient`, `meta` and `sessions`. The case above was run by hand on a whole grid, without the fix and with it.
