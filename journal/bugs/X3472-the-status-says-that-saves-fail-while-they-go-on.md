# X3472. The status says that saves fail while they go on

- **Found by:** independent testing of the operator's tools, by comparing the status with real saves after random faults and commands.
- **Class:** wrong answer.
- **Promise:** runbook.md: `twinfs status` says what is wrong, and `saves` what a save meets.
- **Showed:** Southmere returned while two of Northgate's three stores were down. The status had `saves` as `fail`, and "Saves fail: with northgate alone they need two stores there". Saves succeeded.
- **Cause:** too few keepers run to record the return, so Southmere stays joining: commits and saves use it, but the membership does not list it. `canHoldSave` goes by the sites that are waited for, and the status's `sitesOfASave` by the mode.
- **Fix:** the primary tells the status which sites a save must reach.
- **Test:** `TestX3472SavesGoOnThroughASiteWhoseReturnIsNotOnRecord`.
