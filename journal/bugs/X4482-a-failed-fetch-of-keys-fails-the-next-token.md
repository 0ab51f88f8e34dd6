# X4482. A fetch of an issuer's keys that has failed fails the next token too

- **Found by:** `TestD8...`, once, under the race detector on two busy cores.
- **Showed:** the issuer's keys were back, but the next token got "out of reach" with the last fetch's error.
- **Cause:** go-oidc wakes those who wait for a fetch before it forgets that fetch. A token that came in between joined it, and took its result.
- **Fix:** while no keys have ever arrived, each failure is followed by a new key set. That costs no request. Once keys have arrived, only a token with an unknown key can meet the window.
- **The first fix** also renewed the set when a caller had only hung up. That threw away good fetches, and used up the limit on them.
- **Test:** `TestX4482...` in `auth/token`. Without the fix it failed three times of three, after 30 to 632 tries.
