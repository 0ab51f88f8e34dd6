# X902. A lowered default soft limit could refuse at once

- **Found by** a tester of the operator's tools.
- **Showed:** a user was over the default, which was raised, and later lowered. Their first save after that was refused as past its grace time.
- **Cause:** an account's grace time is reset only when the account is written, and this one had been idle.
- **Fix:** the defaults say when each soft limit was last lowered, and no grace time from before that counts.
- **Cost:** lowering it also gives a new grace time to those who have been over it throughout.
- **Test:** `TestX902...` in `meta/namespace`.
