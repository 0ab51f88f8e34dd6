# X2273. A chgrp stopped snapshots

- **Cause:** a project with no limit took its allowance from its top's owner or group. So `chgrp`, or `chown` by a centre's root, could choose a tiny one.
- **Fix:** such an allowance is never less than the project's largest snapshot.
- **Test:** `TestX2273...`.
