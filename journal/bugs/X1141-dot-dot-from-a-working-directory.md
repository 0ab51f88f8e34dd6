# X1141. A killed client's late move of a working directory could break a path that starts with `..`

- **Found by** [X1060](X1060-a-path-that-leaves-by-dot-dot.md)'s fixer, by reading.
- **Showed:** as X1060, if the program is in `d` already, saves `../f`, and `d` is moved to another parent. The file's absolute path was unharmed.
- **Cause:** `d` is not looked up, so the save does not name it.
- **Fix:** a move of a directory to a new parent meets every change below the parent that it leaves.
- **Cost:** with a round trip of 40 ms, beside a user who kept saving below that parent, a loop of moves from the other site went from 44 to 61 ms each, and the 90th percentile of those saves
  from 48 to 83 ms. Saves elsewhere were not slowed. A mover that falls silent holds the changes below that parent for 1 s.
- **Left:** [X1260](X1260-dot-dot-above-the-old-parent.md).
- **Tests:** `TestX1141...` in `test` and `meta/namespace`.
