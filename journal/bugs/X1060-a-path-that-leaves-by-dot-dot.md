# X1060. A killed client's late move of a directory could break a path that left it by `..`

- **Found by** [X979](X979-a-late-change-above-a-save.md)'s fixer, by reading.
- **Showed:** `mv d old` is held on its way, and its client is killed. Another saves `d/../f`, and the move is then made. The file is still `f`, but that path no longer leads to it.
- **Cause:** `d` is not above the file, and the kernel does not tell a mount of `..`.
- **Fix:** a client names every directory that it has lately looked up, as it does links, and the primary counts them as passed.
- **Cost:** nearly every change carries a list. A user who has looked at over 64 directories meets every move of a directory in the grid. Beside one who kept looking at 80, with a round trip of 40 ms,
  an unrelated move from the other site went from 42 to 85 ms, and the 90th percentile of that user's saves from 42 to 83 ms. A mover that falls silent holds such saves for 1 s.
- **Left:** [X1141](X1141-dot-dot-from-a-working-directory.md).
- **Tests:** `TestX1060...` in `test` and `meta/namespace`.
