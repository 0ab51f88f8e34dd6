# KJ47. A longer route passed for a queue

- **Found by:** a review of the journal, in [100](../100-auditing-one-round-trip.md).
- **Showed:** when the round trip jumped from 9 to 120 ms, saves took up to 10 s. The governor's model stays at its floor for as long.
- **Cause:** the least delay is remembered for 5 to 10 s, and the least round trip was remembered for ever.
- **Fix:** [such a delay is excused](../418-delay-that-is-no-queue.md) after about 1.5 s, and the round trip is forgotten with the delay.
- **Test:** `TestKJ47...` in `net/pace`.
- **The queues at 2 Mbit/s** in the same row fit [X3301](X3301-slowed-link-stays-flooded.md) and X3303. They were not run again.
