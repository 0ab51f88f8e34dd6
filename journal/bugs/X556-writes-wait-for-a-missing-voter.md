# X556: after some double faults, writes wait for a voter that is missing (open)

- **Found by** a tester of the core, as broken promises: PR10, PR11 and PR34 of the saved list.
- **Shows:** the grid is read-only, with flagged reads, though a majority is running.
- **Cause:** it is the price of X70, X530, X531, X680 and X681. The voters that run hold the same bytes as if their disks had been put back from backups, and only the missing one could tell.
- **Why it is open:** no rule can let them go on in one case and not in the other, and a wrong answer is worse than a wait.
- **Test:** `TestX556...`, marked as a known bug.
