# A22. A token that could only read one directory listed and revoked its user's S3 keys

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** With `storage.read:/ada/public`, `twinfs s3 key revoke` ended a key that had all of ada's rights.
- **Cause.** `keysOf` went by the token's subject alone.
- **Fix.** A token has only the keys whose scopes lie within its own.
- **Test.** `TestA22...` in `internal/meta/namespace`. The second tries the scopes on every kind of request in the protocol.
- **Cost.** None.
