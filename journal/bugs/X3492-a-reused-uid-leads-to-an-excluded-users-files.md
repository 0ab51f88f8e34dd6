# X3492. A reused uid leads to an excluded user's files

- **Found by:** independent testing of `user sync`, against 0.3.0.
- **Class:** security.
- **Promise:** whoever is not mapped is nobody. accounts.md asks only that a run pass before a uid is reused.
- **Showed:** bob left a centre whose timer had `--map-only --exclude bob`. A run later his uid went to eve, who has no account on the grid. After another run she read his file of mode 600. 0.3.0 ends the mapping.
- **Cause:** `planMap` in `directory/plan.go` spares a mapping unless its number is `claimed`, and only followers claim one. An entry that is passed over, or left out, does not.
- **Fix:** a leaver's mapping ends once any entry of the directory has the number, whether that is followed or not.
- **Test:** `TestX3492...` in `internal/admin/directory`.
- **Cost:** None.
