# A36. Stores served a credential long after its revocation

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** A mount had a file open and idle. 20 s after its credential was revoked, it read 128 MiB.
- **Cause.** A store asked the primary about a credential only after serving it, so its second's delay ran from the next request.
- **Fix.** Each heartbeat tells a store whether anything has been revoked. It then asks before it serves. See [355](../355-stores-hear-of-every-revocation.md).
- **Test.** `TestA36...` in `internal/store`.
- **Cost.** For ten minutes after a revocation or a store's start, each credential's first request to each store may wait for a round trip to the primary.
