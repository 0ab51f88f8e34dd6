# X1745. One site's large transfers stood still

- **Showed:** once, in [the audit's](../182-auditing-after-0.2.0.md) load with seed 15003, after an upgrade and as servers were restarted in turn. For 150 s, saves of over 256 KiB from Southmere took from 17 to 156 s, on a link with no cap. Northgate's took 7 s at most. All succeeded.
- **Cause:** not found. It fits a pacer at its least rate, 250 kB/s. The pacer has not changed since 0.2.0. The grid and the emulated link shared four processors with two other grids, so probes may have been late one way.
- **Test:** none. The audit reports a call of over 150 s.
- **Since:** [X1941](X1941-a-busy-far-server-passed-for-a-full-link.md) removes one way for that to happen. A restarted coordinator also forgets the peak rate that its floor is a share of.

**Since [399](../399-tests-that-asked-for-too-little.md):** it is a known issue, and `TestX1745...` shows the likely cause in the governor's model. Probes that are 15 ms late one way, while both servers' timers are on time, leave transfers 0.5% of an empty link.
At 400 ms they get 0.04%, which is the rate for a flood that [X3301](X3301-slowed-link-stays-flooded.md) added. It has not been seen on a grid again, and no fix was tried.

**Fixed** in that model: [senders pause, and the delay that stays is excused](../418-delay-that-is-no-queue.md). `TestX1745...` is no longer marked. That this was the cause on the grid is still only likely.
