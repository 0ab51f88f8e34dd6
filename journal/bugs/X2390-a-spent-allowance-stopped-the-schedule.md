# X2390. A spent allowance stopped the schedule

- **Cause:** no snapshot was taken while the allowance was spent, and an owner could keep it spent with snapshots that were locked for ten years.
- **Fix:** the schedule goes on with stopgaps, each kept until the next. See [315](../315-a-schedule-outlasts-its-allowance.md).
- **Test:** `TestX2390...`.
