# X4532. A promotion said that a running witness was down

- **Found by:** a whole run of CI, in `TestARetirementOutlastsAFailoverAPromotionAndARestore`.
- **Showed:** `twinfs promote`, some 50 ms after the site's servers and the witness had started, was refused with the advice to start the witness.
- **Cause:** the command knows of the witness only through the servers, which had yet to hear from it. It asked once.
- **Then,** once in four runs, the promotion went through and the histories later met in conflict. By the code, only the neighbour had heard the witness, so the server that took the order did not know that its disk was empty. Nothing was lost.
- **Fix:** it asks again for up to 3 s, until each of the site's servers hears the witness. The test that failed is unchanged.
- **Test:** `TestX4532...`.
