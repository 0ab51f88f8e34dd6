# X4234. A test's count of changes fails on a busy machine

- **Found by:** running the README's `go test ./...` in a fresh clone of 69e94d9c, on four shared cores, at a load average of about 200.
- **Showed:** `TestMounts/commits/cp` in `test/posix` counted 7 changes for 3 files, where it allows 6. It was seen once.
- **Cause:** not known. It is not a background save: pauses of up to 6 s before the write or the `close` add no change. A change that a starved client sent twice would be counted twice, which was not tried.
- **Tried since:** 344 such copies, while the mounts, the metadata servers or most of the grid were stopped at random: 273 for up to 1.2 s at a time, and 71 with only the mounts, for up to 6 s. Each counted 6.
  Two runs that stopped servers for up to 6 s, again and again, ended early when `cp` failed. Its error was not kept; a change is rightly refused in such an outage.
- **Open.** The test is unchanged.
