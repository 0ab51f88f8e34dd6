# W9. A `GET` that gave nothing, or one byte, let a move delete what it had not fetched

- **Found by** independent testing of the gateways.
- **Showed.** After a 412, or `bytes=0-0`, the `DELETE` took the newer file.
- **Cause.** The doubt ended when a read from the start was asked for.
- **Fix.** It ends when all the bytes of one current version have been read, by any number of requests. A refused request ends none.
- **Test.** `TestW9...` in `test/s3` and `test/access`.
- **Cost.** Up to 256 ranges in memory for each doubted file that is being fetched.
