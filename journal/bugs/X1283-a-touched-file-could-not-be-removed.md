# X1283. A program could not remove a file that it had described during a cut, and then touched

- **Found by** a tester of [X1100](X1100-mv-deleted-what-it-never-copied.md)'s fix. It was part of [X1107](X1107-a-janitor-after-a-cut.md).
- **Showed:** `EIO`, though nobody else had changed the file.
- **Cause:** the remembered state includes the time of modification.
- **Fix:** a program's own change of that time is carried into what is remembered for it, if a current answer shows that the file was still in that state.
- **Test:** `TestX1283...` in `test`, which also checks that a file that did change is still kept.
- **Cost:** one more round trip for such a `utime`. While any process is remembered, each `utime` on that mount reads `/proc`.
