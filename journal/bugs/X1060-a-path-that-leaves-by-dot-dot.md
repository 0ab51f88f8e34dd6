# X1060. A killed client's late move of a directory can break a path that left it by `..` (open)

- **Found by** [X979](X979-a-late-change-above-a-save.md)'s fixer, by reading.
- **Shows:** `mv d old` is held on its way, and its client is killed. Another saves `d/../f`, and the move is then made. The file is still `f`, but that path no longer leads to it.
- **Cause:** `d` is not above the file, and the kernel does not tell a mount of `..`.
- **Left to try:** having a client name every directory that it has lately looked up, as it does links. Nearly every change would then carry a list. It has not been built.
- **Test:** `TestX1060...` in `meta/namespace`, expected to fail.
