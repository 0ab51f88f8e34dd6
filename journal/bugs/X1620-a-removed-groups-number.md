# X1620. `user add --uid` gave the user's group a removed group's number

- **Showed:** after `group remove` of group 5000, `user add eve --uid 5000` made a group `eve` with that number, and Eve had the old group's files.
- **Cause:** a user's own group took the user's number whenever no present group had it.
- **Fix:** it does so only if no group can have had it. Above 1,000,000 the counter says that. Below, a removed group leaves a key (`ax`). Otherwise the grid chooses the group's number.
- **Left:** a group below 1,000,000 that release 0.2.0 removed left no key.
- **Test:** `TestX1620...` in `accounts`.
