# E2. A planned restart made a quiet job's close fail

- **Found by** independent testing of the core.
- **Showed:** after both metadata servers had restarted in turn, jobs that had made no call for 17 s lost their bytes.
- **Cause:** their mounts counted as idle, and dialled the new primary too late to keep their range leases.
- **Fix:** a client with a range lease or a mapping lease is never idle.
- **Test:** `TestE2AQuietClientWithARangeLeaseKeepsDiallingTheStandby`.
