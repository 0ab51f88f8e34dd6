# KL80. A client that read no replies could fill a metadata server's memory

- **Found by** a review of the manual's limits.
- **Showed.** 250 opens of a file of 65,536 pieces made the primary keep over 1 GiB. One user could send 8,192, for a larger file.
- **Cause.** A read is charged 128 KiB, whatever its reply comes to.
- **Fix.** The surplus of unsent replies comes from a second pool, as large as the first. A read that would overdraw it is turned away as by a server that is not ready, so an honest client asks again. To hang up instead would have cost an honest crowd its connections.
- **Test.** `TestKL80...` in `test/attack`.
- **Cost.** Each read's reply is measured once more, and an empty batch follows a large one.
- **Left.** Such a client can still keep a directory: see [KJ31](KJ31-a-modified-client-keeps-a-directory.md).
