# X984. A true refusal became `EIO` when the lease holder's disks hung

- **Found by** CI, with the simulation's seed 179923005361906. It came with [X916](X916-a-frozen-writer-was-told-refused.md)'s first fix.
- **Showed:** an `rmdir` of a missing name waited 11 s through that fault, and gave `EIO` in place of `ENOENT`.
- **Cause:** any refusal that took over 4 s and a failover was doubted, though the old primary had been current for most of that time.
- **Fix:** time alone raises no doubt, unless the client was frozen meanwhile.
- **Cost:** none.
- **Test:** `TestX984...` in `client/metaclient`.
