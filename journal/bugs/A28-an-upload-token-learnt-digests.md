# A28. A token that could only create files learnt the digests of the others

- **Found by** independent testing of tokens, keys and accounts.
- **Showed.** `HEAD` with `Want-Digest` gave the MD5 of a file of four digits, and so the digits.
- **Cause.** So that it could check its transfers, a token saw the digest of every file at which it had any right.
- **Fix.** Without the right to read, it sees only those of files that a running client made with the same subject and scopes.
- **Test.** `TestA28...` in `internal/meta/namespace`.
- **Cost.** An uploader that asks after the gateway has closed its idle client gets 403. The answer to the `PUT` always has the digest.
