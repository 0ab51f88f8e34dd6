# X3554. A wiped site and a restart need an operator

- **Found by:** [a review of tests](../399-tests-that-asked-for-too-little.md) that had been eased, and of known issues that had none.
- **Shows:** one site loses every disk while the other's metadata servers restart. The grid is read-only until `twinfs promote`, though the witness never stopped. Release 0.2.0 went on.
- **Cause:** the witness is not told of every two-site membership, so it cannot vouch for the restarted servers.
- **Open.** [X1770](X1770-a-wiped-site-and-a-restart-wait-for-an-operator.md) has a design, which was not built. Until it is, the wait is the only safe answer, and `TestX1770...` demands it.
- **Test:** `TestX3554...` in `internal/testing/sim`.
- **Also listed as** KJ44.
