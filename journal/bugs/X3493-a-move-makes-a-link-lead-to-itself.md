# X3493. A `MOVE` makes a link lead to itself

- **Found by:** independent testing of the gateways.
- **Class:** wrong answer.
- **Promise:** gateway.md: a `MOVE` gets 403 "if it is of a link that would then lead elsewhere".
- **Showed:** `libz.so` led to `libz.so.1`, and that to the file. A `MOVE` of the first onto the second got 204. The destination then gave 404, and neither name was listed. 0.3.0 does the same.
- **Cause:** `checkMovedLinks` in `gateway/links.go` compares only a link's final target with the destination.
- **Fix:** the `MOVE` is refused if any name on the way is at or below the destination.
- **Test:** `TestX3493...` in `test/access`.
- **Cost:** a look-up for each name on a moved link's way.
