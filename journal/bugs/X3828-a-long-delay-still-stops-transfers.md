# X3828. A delay of over half a second still stops transfers

- **Found by:** the fix of [X1745](X1745-one-sites-large-transfers-stood-still.md), which leaves it.
- **Shows:** in the governor's model, with probes that are 700 ms late but for a moment in each second.
- **Cause:** [so long a delay is never excused](../418-delay-that-is-no-queue.md), since a queue of ours on top of it would endanger the lease.
- **Open.**
- **Test:** `TestX3828...` in `net/pace`, marked.
