# S3: a save in flight when a site was dropped was confirmed with one copy

- **Found by** the review of 0f0cbb5.
- **Seen:** the close succeeded as single-site, and one store's disk lost the file.
- **Cause:** the primary handled a site that joined after a save was numbered, but not one that left.
- **Fix:** such a save, and any retry that is answered in single-site mode, waits until repair has the whole file on two machines (`namespace.Stranded`). The wait starts again if the mode changes meanwhile.
- **Test:** `TestS3ASaveThatIsConfirmedAsSingleSiteSurvivesTheLossOfAStore`.
- **Cost:** those saves wait for a copy within the site. If there is no second machine they fail, with an unknown outcome.
