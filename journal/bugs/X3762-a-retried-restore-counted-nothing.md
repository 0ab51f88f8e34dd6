# X3762. A restore that was retried counted nothing

- **Found by:** a tester's lead, from a failover. A test of the rules reproduced it.
- **Showed:** `snapshot restore` put files back, and said "restored 0 files".
- **Cause:** the totals went with the last step, so a retry of that had none.
- **Fix:** they are kept for one more step, as the list of what was left already was.
- **Test:** `TestX3762...`.
- **Cost:** one more commit for each restore.
