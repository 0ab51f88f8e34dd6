# 680. Where the time goes before 0.5.0

## The questions

The changes since [the last run](505-where-the-time-goes-in-mid-round.md) were timed on one machine, where mounts, servers and the link share the processors. On the same 41 machines, which are the fewest that can be compared with it:

- Does [sharing the first hop](630-sharing-the-first-hop.md) bring the job within twice its limit?
- What do small saves reach now that [runs ahead stand](620-runs-ahead-that-stand.md), with more writers, and with one site? Is [the first second](622-a-jobs-first-wave.md) still slow?
- Do [reads beside a slow store](610-reads-leave-a-store-that-lags.md) still have a p99 of 3.2 s?
- Does [a starved primary](612-theft-that-wanders.md) hand over within 20 s, and an idle one not at all?
- Does a mount keep to [its cache's limit](632-a-mounts-memory.md)?
- How many operations are answered with nine reads in ten? What breaks with a million names in a directory, or a file of 20 GiB?
