# X4508. A write has the time of the next stat or save

- **Found by:** a comparison with a local disk. The manual admitted it.
- **Class:** wrong answer.
- **Showed:** a program wrote `a` and then `b`, and closed `b` first. `a` was the newer, and both were newer than a stamp that was made after the writes.
- **Cause:** a save took the primary's clock, unless a stat had dated it first ([150](../150-shown-times.md)).
- **Fix:** a save under a range lease carries the time of its last write, in the field that a stat's time used. A stat within 2 s shows that time. The primary's rule is the same, so 0.4.0's keeps it too.
- **A slip:** the first fix failed with write-behind. A creation that is answered there showed a lease with no time, so the mount forgot the primary's clock, and each stat saved first. It now shows the delegation's time.
- **What is left:** the time is still a later one if the bytes wait 5 s, as an overwrite may; if the first stat finds them unsaved after 2 s; if another machine opens the file before an overwrite is saved; and for the Go client.
- **Cost, for users:** a scan by `find -newer` on another machine can pass a file whose write is unsaved, and the next scan finds it older than its stamp. That took a stat by the writer before, and now takes none. The window is still at most 5 s.
  `find -cnewer` is as it was. So is `make`, unless the reader had the file open before the write. And the 5 s of [X3390](X3390-a-late-close-changes-a-rewrites-time.md) now count from the write.
- **Test:** `TestX4508...` in `test/posix`.
