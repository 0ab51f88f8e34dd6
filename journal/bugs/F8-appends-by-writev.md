# F8. A record that was appended by a writev of many parts was torn

**Found by** the review of 0f0cbb5.

**Showed.** With 300 parts and `O_DSYNC`, 53 of 60 records from two mounts were interleaved.
**Cause.** The kernel cuts a direct write after 256 pages, and each part takes one. A save could come between the requests.
**Fix.** At the first request the mount copies the whole record from the caller's memory, and appends it. The later requests find their work done (`mount/gathered.go`).
**Not chosen.** Holding the first part back. If the caller is killed the rest never comes, and the mount would have confirmed bytes that it had not written.
**Test.** `TestF8ARecordThatIsAppendedByWritevIsNotTorn`, in `test/posix`.
**Cost.** One more copy of such a record. It needs the mount to see its caller, so it does not reach AIO or `io_uring`.
