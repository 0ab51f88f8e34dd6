# G14 = N8: the limit on open files does not hold across sessions

- **Found by** the review of 0f0cbb5.
- **Showed:** one user had 2 million files open, in 927 MiB of the primary.
- **Cause:** only the rate at which lists arrived was limited, and each list stands for as long as its session.
- **Fix:** the lists that are kept are charged to their account until they are replaced, or their session ends (`sessions/room.go`). A list with no room is refused as one over the rate is.
- **Test:** `TestG14AnAccountsOpenFilesAreBoundedOverItsSessions`, `TestN8AUsersReportsOfOpenFilesTakeBoundedMemory`.
- **Cost:** a dead client's files count against its account for ten minutes. Room is one and a half times the documented limit, for that reason.
