# KJ52. A gateway's connection broke while a store was filled

- **Found by:** a review of the journal, in [283](../283-auditing-snapshots-relays-and-short-cuts.md).
- **Showed:** once, on a conditional `PUT`. [X2320](X2320-a-refused-put-broke-its-connection.md), since fixed, is the guess.
- **Not run again.** It takes the audit's episode `a_new_store_is_filled_through_a_fault`, which does nothing unless the grid has `store_gone_after=8s`.
