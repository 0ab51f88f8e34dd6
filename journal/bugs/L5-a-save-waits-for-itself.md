# L5. A save with deferred attributes waited for itself

- **Found by** the review of 0f0cbb5.
- **Showed.** With no fault, the `close` of a new file that had been open for minutes, and had just been given a mode, never returned.
- **Cause.** Its bytes went to the stores after all, and the upload renewed its grant with an `Open`. That waited for the deferred attributes, and so for the save.
- **Fix.** An `Open` through a grant that is already held does not wait for them. Only the file's maker can have one, and its vnode shows those attributes by itself.
- **Tests.** `TestL5...` in `internal/client/files` and `test/leases`.
- **Cost.** None.
