# X3534. A revoked mount holds up other writers

- **Found by:** independent testing of revocations.
- **Class:** hang.
- **Promise:** a revocation applies to the next request. X3362's fix treats a revoked client as a dead one.
- **Showed:** ada's mount had unsaved writes to several files when her credential, or her token, was revoked. Another mount's `>` to each waited 60 s, even three minutes later, when her lock had long gone. If her mount is killed, the wait is 1.6 s. 0.3.0 does the same.
- **Cause:** her mount can neither save nor end its range leases, but goes on speaking. So `lapsesAt` in `meta/leases/ranges.go` gives it all of `longestSave`, for each file. `HandleLease` checks the credential only for unfinished work.
- **Fix:** while a recall awaits a holder, the primary checks its credential. One that is refused gets only as long as a silent one.
- **Test:** `TestX3534...`
