# X3623. A store's thief can forge grants

- **Found by:** a review of what [KL73](KL73-revoking-a-voter.md) left.
- **Shows:** Whoever steals a store's credential can forge grants until [the seal key is changed](../../docs/runbook.md#a-servers-credential-has-been-stolen).
- **Cause:** A store checks grants with the key that seals them.
- **Open.** No fix has been tried. One that might do: sign grants, which costs every open a signature.
- **Test:** `TestX3623...`, which is expected to fail.
