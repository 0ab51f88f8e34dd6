# Y6. One store's death had a long file copied again at both sites

- **Found by** independent testing of files' contents under stress.
- **Showed:** the `close` gave `ENOSPC`, though the other stores had room for what the dead one held.
- **Cause:** a refusal does not say which receipt it is for, so all were replaced.
- **Fix:** the client asks the stores, and replaces only the copies that they do not answer for.
- **Test:** `TestY6OnlyADeadStoresCopiesAreMadeAgain`.
