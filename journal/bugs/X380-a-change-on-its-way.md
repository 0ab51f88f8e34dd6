# X380, X381. A change that was on its way began after its caller had gone

- **Found by** a developer, while working on related bugs.
- **Showed.** What was left of [K3](K3-a-change-outlives-its-caller.md). A save was held up on its path for two seconds. Its caller gave up and saved again from elsewhere, and the first save then replaced that.
- **Cause.** A withdrawal cannot overtake its change, which may begin until its echo ends, 4 s later.
- **Fix (X380).** The caller is kept until the change has its outcome, or can no longer begin (`Router.OutlastAbandoned`). The Go client's call returns only then. A mount answers a killed program only then, and the kernel does not let that end sooner.
- **Cost.** Giving up a change takes a round trip, and up to 4.5 s in a cut or while the change waits for a recall. So does killing a program that is in one.
- **X381.** Nobody can keep a caller whose own client is killed, or who closes an HTTP request. A Go client that is closed with calls in flight does not keep them either.
- **Failed attempt (X381).** The primary turned away any save whose echo was older than another client's last save. But a far client's echo is always older than a busy near one's last save, so it starved.
- **Fix (X381).** A late change does harm only if another has overtaken it. So if another client has changed one of its inodes or names since its echo, the primary asks for a newer one, which only a live client sends.
  Others' changes to those wait meanwhile, for at most a second (`primary/overtaken.go`). What is under a range lease or a delegation is in order already.
- **Cost (X381).** One more round trip for such a change, and a new field, `Replies.echo_wanted`. Two clients that saved one file for 8 s, with 20 ms between the sites, made 176 and 188 saves, in place of 319 and 285.
  A client of 0.1.0 answers only with its next ping. The primary remembers the inodes and names of the last 4 to 8 s of changes.
- **Tests.** `TestX380...` in `test`, for the Go client; the mount's part has no test of its own. `TestX381...` in `test` and in `primary`.
