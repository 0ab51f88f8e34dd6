# Bugs

One short file for each bug: how it showed, what caused it, how it was fixed, which test shows it, what the fix cost, and any attempt that failed.
A file's name starts with the bug's ID, and so does its test's: `S10-close-gives-up.md` goes with `TestS10...`.

The letters come from the review of 0f0cbb5: F the mount, G and H the gateways, K what was known, L leases, M membership, N namespace and network,
O overload, P the audit, R renames, S stores, T commands. X is for those that were found later.
The other letters are from the testing of 0.3.0. KJ came from a review of the journal, and KL from one of the manual's limits.
