# X2040: a client that lost its path to the primary's machine alone was read-only

- **Found by** a developer ([229](../229-a-way-round-a-cut-path.md)).
- **Showed:** `EROFS`, for as long as the cut lasted, though three servers in sync answered.
- **Cause:** a client went round only if the primary's whole site was silent, lest a dead or busy primary be met with a crowd of detours.
- **Fix:** a primary whose followers still name it 2 s after it fell silent has not died. Unless it has lately said that it is crowded, the client goes through its neighbour. `twinfs status` names the machine.
- **Tests:** the simulated fault `centre-loses-primary`, which is allowed 5 s, and `TestX2040...`.
