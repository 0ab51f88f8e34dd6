# Q23. Any writer could make scheduled snapshots last one period

- **Found by:** independent testing of recovery.
- **Showed:** a member spent the allowance, and then deleted another's file. Ten seconds later no snapshot had it.
- **Cause:** beyond the allowance, every new snapshot ended with the next, however little it held.
- **Fix:** they stay unless far more is held, and the safety net keeps their files too. See [342](../342-stopgaps-that-last.md).
- **Test:** `TestQ23...`.
- **Cost:** snapshots may hold about five times the project beyond its allowance, where it was three.
- **Also listed as** KJ8.
