# W11. `s3cmd modify` always failed

- **Found by** independent testing of the gateways.
- **Showed.** It got 400 for sending `Twinfs-Stale: 0` back.
- **Cause.** A request could have only `refuse` or `accept`.
- **Fix.** Both gateways take `0` and `1` as no wish.
- **Test.** `TestW11...` in `test/s3`.
- **Cost.** None.
