# X953. A history that was overruled before it was seen was spliced with the chosen one

- **Found by** a tester of X912's fix.
- **Showed:** two histories had not met when the witness lost its disk and one site was promoted. The other site returned, took its journals for the start of the chosen one, and added to them.
  Confirmed files were missing there, and its own could not be salvaged.
- **Cause:** as in [X950](X950-a-neighbour-spliced-two-histories.md), but the promotion knew of no conflict, and silenced the one that would have been found.
- **Fix:** a voter that is overruled by a history with another epoch of the same number as one of its own notes the conflict, though that is over at once. It sets aside a journal that ends in it (`Voter.Contested`).
- **Cost:** none. It rests on the lineage, which goes back 64 epochs.
- **Test:** `TestX953...` in `internal/testing/sim`.
