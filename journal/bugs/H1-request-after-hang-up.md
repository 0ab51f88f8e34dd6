# H1. A gateway carried out a request whose client had hung up long ago

- **Found by** the review of 0f0cbb5.
- **Showed.** A PUT or DELETE waited in a frozen gateway, or behind its user's other requests, and then undid a later save.
- **Cause.** The S3 gateway never watched the connection. net/http does so only after the body, when the commit is on its way.
- **Fix.** A change's context asks the kernel whether the peer has closed (`POLLRDHUP`) whenever its error is read, as it is before a commit, and every 100 ms. The wait for a turn at S3 ends after a minute.
- **Test.** `TestH1...` in `test/access` and `test/s3`.
- **Cost.** A system call or so for each change. A client must not close its half of the connection before the answer. A gateway that freezes between the check and the send, or a client that vanishes with no sign, is not covered: only a condition such as `If-Match` can be.
