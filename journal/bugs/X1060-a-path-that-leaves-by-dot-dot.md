# X1060. A killed client's late move of a directory can break a path that left it by `..` (open)

- **Found by** [X979](X979-a-late-change-above-a-save.md)'s fixer, by reading.
- **Shows:** `mv d old` is held on its way, and its client is killed. Another saves `d/../f`, and the move is then made. The file is still `f`, but that path no longer leads to it.
- **Cause:** `d` is not above the file, and the kernel does not tell a mount of `..`.
- **Tried:** a client names every directory that it has lately looked up, as it does links, and the primary counts them as passed. With real mounts and a rename held on its way, the path
  was broken without this and whole with it. But a user who has looked at over 64 directories then meets every move of a directory in the grid. Beside one who kept looking at 80, with a round trip of 40 ms,
  an unrelated move from the other site went from 42 to 85 ms, and the 90th percentile of that user's saves from 42 to 83 ms. A mover that falls silent would hold such saves for 1 s.
  It was left out because it touches nearly every change, and had not been through the fault tests.
- **Left to try:** putting that through them. It would not cover a path that starts with `..` in a working directory, of which nothing is looked up.
- **Test:** `TestX1060...` in `meta/namespace`, expected to fail.
