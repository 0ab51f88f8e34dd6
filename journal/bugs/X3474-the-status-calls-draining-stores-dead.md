# X3474. The status calls draining stores dead

- **Found by:** independent testing of the operator's tools.
- **Class:** wrong answer. It is a regression.
- **Promise:** runbook.md: the status says what is wrong and what to do. promises.md lets a site be dropped for its stores only if they are dead.
- **Showed:** both of Southmere's stores were drained, with every node running. After 30 s, saves were confirmed at Northgate alone, of which the drain's warning said nothing. The status said "southmere has no running store", and "all of a site's stores are dead", and had nothing to do. Release 0.3.0 stays two-site.
- **Cause:** the fix of Y7 counts a draining store as dead. `explainSingleSite` counts only stores that are `up`, and `explainShortages` suggests `node undrain` only until saves go on.
- **Fix:** the status names the draining stores, and the cure, for as long as they keep a site out. The drain of the last one warns that the site will be dropped. Keeping it in would make every save fail.
- **Test:** `TestX3474ASiteThatIsOutForADrainIsSaidToBe`.
