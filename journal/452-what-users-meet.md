# 452. What users meet

Up to 0.3.0, every published figure was taken as root, with tuned TCP or none, and with no pause between saves. Users meet permission checks, Linux's default TCP settings, and pauses.

    go run ./cmd/twinfs-test figures users-one-writer users-flat-out

That adds one of the three at a time. [The benchmarks](../docs/benchmarks.md) have the medians.
