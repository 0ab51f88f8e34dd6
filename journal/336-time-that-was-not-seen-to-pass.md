# 336. Time that was not seen to pass does not count

[Steady clocks](061-expiry-by-steady-clocks.md) die with the last server that knows them, and the next begins at the time of day. So a sole site's two servers that restarted with their clocks ahead emptied the trash (KL39).
That was thought to have no fix, since nothing measures a power cut. But nothing needs to: expiring late is safe.

| option | outcome |
|---|---|
| Ask the witness and the stores too | One bad time server sets them all. |
| One stored time of expiry, which goes no faster than running time | Exact, but it lags by all the downtime there has ever been. One start in 1970 would end expiry for good. |
| The same, gaining by a small factor | A leap then shortens everything by that factor, and a restore of an old backup lags for years. |
| **A list of gaps** | Chosen. A thing's age is the time since its date, less the gaps since. What is dated after the last gap expires on time. |

Only the last was built. Each primary's first record has the steady clock's name and reading, and so has a record every ten minutes. A new name begins a gap at the last reading. An ordinary failover keeps the clock, and makes none.
A property test steps the clock anywhere at each restart, and checks ages against the true time.

The week's pause after a restore or a promotion is counted in the same way. It covered only snapshots, and now covers all expiry (Q27).

**Cost:** after every metadata server has been down, older things are kept longer by that time, and by up to ten minutes. Listings show the earliest time of expiry. The list is kept only once the upgrade is finished.
