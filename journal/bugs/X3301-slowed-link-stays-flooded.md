# X3301. A link that had slowed stayed flooded, and a save took 67 s

- **Found by** CI, on seed 179949635030181 of the whole-grid simulation at 974250a9.
- **Showed:** the link fell to 2 Mbit/s. Its queue stood at 1 to 3 s, the far site was dropped every few seconds, and one upload began again and again.
- **Cause:** the pacer's least rate was the whole of that link, and the journal came on top. In quiet moments its guess also rose to eight times the link's rate, and a large save spent that at once.
- **Fix:** once the queue is over 250 ms, the rate is an eighth of that floor until it has drained. For a minute afterwards, [the window](../119-a-window-for-background-traffic.md) bounds large saves and reads too.
- **Test:** `TestX3301...` in `net/pace`.
- **Cost:** in that minute, a large transfer on an idle link starts at 64 KiB a round trip.

| | drops in four seeds of 100 s at 2 Mbit/s | drops in that seed, changed from 2:39 on | its longest call |
|---|--:|--:|--:|
| before | 26 | 10 | 67 s |
| the lower rate | 19 | 5 | 12 s |
| and the window | 15 | 2 | 19 s |

The table is of a first form, which sped up again below 250 ms. The queue then crept up, as it came to pass for the base.

Some drops are left. A client whose site is out of sync sends across the link unpaced, and the simulated link queues all of it at once, as TCP would not.
Giving that link the lab's short queue would hide them, and was not done.

The lower rate holds only in steps at which senders want permits. Holding it at every step was tried, after [X3303](X3303-resent-blobs-fill-the-link.md), with two minutes of 2 Mbit/s and up to 4% loss:

| rate in a flood | seeds | drops | longest call |
|---|--:|--:|--:|
| as built | 16 | 45 | 29 s |
| an eighth of the floor, at every step | 8 | 15 | 85 s |
| half of it, at every step | 16 | 24 | 40 s |
