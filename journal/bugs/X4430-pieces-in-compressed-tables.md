# X4430. The simulation's judge missed pieces in compressed tables

- **Found by:** seed 108 of the simulation, [once](../455-slow-machines.md#a-false-alarm-x4430).
- **Class:** a false alarm.
- **Showed:** a confirmed canary was said to be on one machine, while three metadata servers had it inline.
- **Cause:** the judge searched raw disks for the markers that all pieces share. Pebble compresses those, and the journal that had them plain was trimmed.
- **Fix:** it also reads the values of each synced table. A table that cannot be read counts for nothing.
- **Test:** `TestX4430...` in `internal/testing/gridsim`.
