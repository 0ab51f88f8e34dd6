# X2272. Snapshots had no bound without a quota

- **Fix:** the allowance is then the size of the project's largest snapshot, and at least 10 GiB. The bound on metadata likewise goes by its files, and at least 100,000.
- **Rejected:** the present size, since a thief's `rm` would shrink it; and a share of the free room, since one project could then stop all others' snapshots.
- **Cost:** a large project that rewrites more than its own size in a week misses some daily snapshots. The status says so.
- **Test:** `TestX2272...`.
