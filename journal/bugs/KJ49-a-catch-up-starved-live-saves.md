# KJ49. A catch-up of small files starved live saves

- **Found by:** a review of the journal, in [262](../262-repair-watches-its-own-batches.md) and [311](../311-a-crowd-on-separate-machines.md).
- **Showed:** on four cores, a catch-up raised the p99 of 900 saves a second from 90 to 1,212 ms, and they fell a quarter behind.
- **Cause:** the throttle learned what a change should take while repair was already slowing it, and always allowed one batch, which is thousands of files a second.
- **Fix:** [repair rests](../417-repair-rests.md) to learn that time, and again whenever one batch is too much.
- **Tests:** `TestKJ49...` in `meta/repair`.
- **Cost:** half a second in every twenty while clients make changes. Under a load that is slow by itself, as few as 640 files a second are copied until the throttle has learned that, which takes up to 40 s.
- **Left:** on full processors, saves still lose about a sixth of their rate to it, where they lost a quarter or more.
- **Still open:** [X3956](X3956-a-catch-up-slows-saves-on-full-processors.md).
