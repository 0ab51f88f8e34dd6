# W15. A pull saved gzipped bytes, or bytes that failed a digest

- **Found by** independent testing of the gateways.
- **Showed.** Its last line said `success:`.
- **Cause.** The answer's encoding was not looked at, and one unknown checksum hid all the others.
- **Fix.** It asks for `identity`, refuses any other encoding, and checks every digest that it knows. A push no longer takes 202 for a save.
- **Test.** `TestW15...` in `test/access`.
- **Cost.** None.
