# J35: a mount that lost one path lost the changes that it had written behind

- **Found by:** independent testing of write-behind.
- **Showed:** a centre's path to the primary's site was cut, another machine listed the directory, and some twenty `mkdir`s were lost.
- **Cause:** X2211's wait for a detour covered only range leases.
- **Fix:** a client announces a detour if it has any lease. The primary binds the session when a directory is asked for, and counts the holder as live meanwhile.
- **Test:** `TestJ35...`
- **Cost:** whoever wants the directory waits up to 2.2 s from that word.
