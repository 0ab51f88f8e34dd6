# X4330. A repeated rollback of a moved directory vouches for nothing

- **Found by:** independent testing of the fixes for X4320 and X4322.
- **Showed:** a directory was written in an outage, and renamed. During the catch-up a rollback of its old name moved it back, and was interrupted while it waited for a copy.
  Run again, it said "nothing differs" and exited 0 on a two-site grid. After the loss of the site that had the file, that gave `EIO`. If both rollbacks named the parent, it survived.
- **Cause,** as read: when the name has its directory again, `start` in `internal/client/history/plan.go` starts afresh inside it. That forgets that the name was lost since, so no file is `broken`, and none is confirmed.
  It is what remains of X4210 and X4312, and no regression.
- **Fix:** a directory that has got its name since the time counts as moved back, so its files are confirmed.
- **Test:** `TestX4330...` in `client/history`.
