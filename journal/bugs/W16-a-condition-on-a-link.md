# W16. `If-Match` never held for a link

- **Found by** independent testing of the gateways.
- **Showed.** A `DELETE` or `MOVE` with the ETag of a `GET` got 412. So did a deletion through S3.
- **Cause.** The condition was judged by the link's own inode.
- **Fix.** It is judged by what the link shows, and the change is held to the link.
- **Test.** `TestW16...` in `test/s3` and `test/access`.
- **Cost.** None.
