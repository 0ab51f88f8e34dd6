# X2274. Locks piled up scheduled snapshots

- **Cause:** an owner could schedule one a minute and lock each for ten years. No limit counted those, and each change of the policy reads them all.
- **Fix:** past 1,256 snapshots, only an administrator may lock a scheduled one.
- **Test:** `TestX2274...`.
