# 64. What random faults missed

*2027-01-05.*

By commit 4c10953 the checks had judged about 50 million calls through 3,800 faults, and none had shown a lost file. Then CI met
[a real loss](062-request-deadlines.md) by luck. More of the same testing would not have found its kin, so we did two other things.

**We read the judges for what they allow, and the loads for what they never do.** An unknown outcome could take effect at any later time. No load used a
name again after an error, and few cuts were short enough to heal under a waiting call. With those mended, and [a check](../test/oracle/after_errors_test.go) that does
all three, the faults found:

- [changes made to the file that a stale look-up had found](063-changes-after-stale-look-ups.md);
- [a repeated answer that showed another's later save](011-exactly-once-retries.md), so that two saves were mixed, or `If-Match` passed;
- an open file that could no longer say that it was flagged.

**Seven readers each took one part of the code,** with the bugs found so far as their pattern: an answer that was true at one moment is acted on at another.
Each wrote a test that failed before the fix, but for the one marked *reasoned*.

| part | what could happen | needs |
|---|---|---|
| locks | the kernel gave a closed file's lock owner to the next open, whose lock the old release then freed | no fault |
| | an unlock left a mapping's dirty page, which later overwrote the next holder's save | no fault |
| the mount | a descriptor on another mount passed for a shell's redirection, so `close` left a truncation unsaved | no fault |
| | a change of group waited for the close, and the old group could open the file meanwhile | no fault |
| `cp`, `sync` | a link put in the place of a directory was followed | no fault |
| the gateway | `If-Unmodified-Since` was ignored, so a resumed download could join two saves | no fault |
| listings | entries of a directory that could not be searched were shown with size 0 | no fault |
| flagged answers | [four ways](009-stale-reads.md) in which one was later taken as current | a cut |
| operators | a `promote` that had failed was obeyed when the server woke | a pause |
| | generation numbers were used again | a forced promotion, or a restore |
| | `node remove` took a store that had been silent for ten minutes for one that was drained | an outage |
| leases | they did not count the time that a machine was suspended (*reasoned*) | a suspension |

None lost a save inside the replicated core, which the simulation runs, and which was only partly read again. Nearly all were where two parts meet: the kernel and the mount, a client and its
last answer, an operator and a server. **Every reader found something, the last ones too,** so more such bugs should be expected.

One loss is left: two mounts that appended with `RWF_APPEND` both closed with success, and only one record survived. The mount is not told of
that flag, so it is [an exception](../docs/posix.md#what-fuse-withholds).

One fix broke something else, and a reader caught that too: the fence against late changes failed saves on slow links.
