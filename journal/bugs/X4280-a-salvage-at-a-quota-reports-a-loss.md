# X4280. At a quota, a salvage reports a recovered file as lost

- **Found by:** the checks of release 0.4.0 ([434](../434-what-0.4.0-costs.md)).
- **Showed:** a file did not fit its owner's quota. It was in the destination, whole and root's, but without its times. The command said `NOT RECOVERED`, and blamed the stores.
- **Cause:** `rescue` in `internal/admin/salvage/rescue.go` had one error for both contents and attributes, and stopped at the `chown`.
- **Fix:** the two are kept apart, also for the directories above a file. Such a file counts as recovered, gets its times and stays private. Its line says what it lacks.
  The command still fails, since the next step destroys the record of who owned it.
- **Test:** `TestX4280...` in `test`.
