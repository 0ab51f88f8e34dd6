# X4234. A test's count of changes fails on a busy machine

- **Found by:** running the README's `go test ./...` in a fresh clone of 69e94d9c, on four shared cores, at a load average of about 200.
- **Showed:** `TestMounts/commits/cp` in `test/posix` counted 7 changes for 3 files, where it allows 6. It was seen once.
- **Cause:** a client that has heard nothing for a second sends its change again. It is made once, but `twinfs_requests_total` counted both answers.
  That is the only way that was found to count one too many, and the failing run left nothing to confirm it by. It is not a background save: pauses of up to 6 s before the write or the `close` add no change.
- **Tried in vain:** 344 such copies, while the mounts, the metadata servers or most of the grid were stopped at random: 273 for up to 1.2 s at a time, and 71 with only the mounts, for up to 6 s. Each counted 6.
  Two runs that stopped servers for up to 6 s, again and again, ended early when `cp` failed. Its error was not kept; a change is rightly refused in such an outage.
- **Fix:** such a request counts under the kind `resent`. `TestMounts/commits` is unchanged.
- **Test:** `TestX4234AChangeThatIsSentAgainIsCountedOnce`, which counted 2 before.
