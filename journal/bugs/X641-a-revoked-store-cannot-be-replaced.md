# X641: a store that was revoked and then replaced could not join

- **Found by** a tester of the operator's tools.
- **Cause:** once all of a holder's credentials have been revoked, the grid refuses any that it has no record of. `node replace` told it nothing.
- **Fix:** the command records the new credential in that case. If the grid does not answer, it says what to run later. To compare the dates of the revocation and the replacement would need no primary, but a wrong clock could then defeat a revocation.
- **Test:** `TestX641AStoreThatWasRevokedCanBeReplaced`.
- **Cost:** with the grid down, the command takes three seconds more, or a minute for a node that `revocations` lists.
