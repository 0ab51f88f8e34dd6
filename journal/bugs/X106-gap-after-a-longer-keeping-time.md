# X106, X107. A longer keeping time made a gap in a history pass for sampling

- **Found by** a tester of the first fixes.
- **Showed:** a file that was edited outside its project was rolled back to a draft, once the keeping time had been raised.
- **Cause:** T8 judged gaps by the present spacing, a thousandth of that time.
- **Tried first:** a file is sampled only once it has 20 versions, so a gap before that is a true one. That left later gaps, which were X107.
- **Fix:** a save that is passed over by sampling says so, with the newest version's key for expiry, whose value release 0.1.0 ignores. Any other gap of over a second is a true one.
- **Tests:** `TestX106...` and `TestX107...` in `test` and `meta/namespace`.
- **Cost:** a sampled save writes one more key. The times that release 0.1.0 sampled count as lost, so a rollback to one leaves the file and says so.
