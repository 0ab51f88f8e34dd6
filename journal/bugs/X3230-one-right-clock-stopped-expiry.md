# X3230. One right clock stopped the trash from expiring

- **Found by** the project's own test of wrong clocks. No release had it.
- **Showed:** after a restart with three servers' clocks two days ahead, nothing left the trash.
- **Cause:** KL39's fix counts the leap as a gap, in which nothing ages. Expiry went by the earliest clock, which lay within that gap.
- **Fix:** until the earliest clock has passed the last gap, the trash and versions go by the primary's, from which the gap is taken off. Snapshots and unfinished uploads still wait, which only keeps them longer.
- **Test:** `TestKL39WrongClocksDoNotEmptyTheTrash`, unchanged, which failed every time without it.
