# Q5. After stores were replaced in an outage, the other site was never let back in

- **Found by:** independent testing of the operator's commands.
- **Showed:** it stayed `catching-up`.
- **Cause:** that of [Q6](Q6-removed-stores-stopped-every-failover.md).
- **Fix:** the same.
- **Test:** `TestQ5RemovedStoresThatAreOffKeepNoSiteOut`.
- **Also listed as** KJ42, from [175](../175-attacking-the-keepers.md).
