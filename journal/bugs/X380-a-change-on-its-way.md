# X380, X381. A change that was on its way began after its caller had gone (X381 is open)

- **Found by** a developer, while working on related bugs.
- **Showed.** What was left of [K3](K3-a-change-outlives-its-caller.md). A save was held up on its path for two seconds. Its caller gave up and saved again from elsewhere, and the first save then replaced that.
- **Cause.** A withdrawal cannot overtake its change, which may begin until its echo ends, 4 s later.
- **Fix (X380).** The caller is kept until the change has its outcome, or can no longer begin (`Router.OutlastAbandoned`). The Go client's call returns only then. A mount answers a killed program only then, and the kernel does not let that end sooner.
- **Cost.** Giving up a change takes a round trip, and up to 4.5 s in a cut or while the change waits for a recall. So does killing a program that is in one.
- **X381.** Nobody can keep a caller whose own client is killed, or who closes an HTTP request. To the primary a change from a client that died a moment ago is the same as one from a client that lives.
  Asking first only moves that moment, as the client can die just after it answers. A shorter echo narrows the window, but refuses every change on a path that is slower than that. A Go client that is closed with calls in flight does not keep them either.
- **Tried (X381).** The primary turned away any save whose echo was older than another client's last save, so that only a client which had outlived that would send it again. `TestX381...` then passed.
  But a far client's echo is always older than a busy near one's last save. Of two that saved one file for 8 s, with 20 ms between the sites, one made 5 to 9 saves, in place of over 200. It was not kept.
- **Left to try (X381).** The same for each inode and name that any change touches, with others held off for the round trip in which the client renews its echo, so that it cannot starve.
- **Tests.** `TestX380...` in `test`, for the Go client; the mount's part has no test of its own. `TestX381...` is marked as expected to fail.
