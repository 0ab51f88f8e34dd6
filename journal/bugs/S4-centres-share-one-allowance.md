# S4: all users of all centres shared nobody's allowance for uploads

- **Found by** the review of 0f0cbb5.
- **Seen:** a slow write through a centre had its uploads deleted, far within its user's quota, and `close` failed.
- **Cause:** clients never set a hold's user, and the primary kept one user for each file of a session.
- **Fix:** a client reports a hold for each user who has the file open, and says who only reads. The primary keeps them apart, and counts uploads against the writers.
- **Test:** `TestS4ALongWriteThroughACentreIsKeptWithinItsOwnUsersQuota`.
- **Cost:** one more field in `Hold`. A centre's mount of 0.1.0 still names no user.
