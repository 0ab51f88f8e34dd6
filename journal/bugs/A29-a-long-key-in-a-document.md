# A29. One long key in `DeleteObjects` kept the gateway busy

- **Found by** independent testing of the gateways.
- **Showed.** A key of 2 MB got no answer in 90 s.
- **Cause.** Pruning looked up each of its million prefixes.
- **Fix.** A key that is longer than any listing can have is refused. The limit is not 1,024 bytes, as a mount can make longer keys.
- **Test.** `TestA29...` in `test/s3`.
- **Cost.** None.
