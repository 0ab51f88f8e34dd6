# X400: a revoked cache gave back its accounts before it had drained

- **Found by** a developer, while working on related bugs.
- **Seen:** in the table of leases. A client with answered work was told to start again, and a change to its account or quota then ran at once, ahead of that work, which could so be refused.
- **Cause:** a surrender ended every callback and recall but those of holds. A release of an account waits for the work that rests on it, and a surrender did not.
- **Fix:** the primary keeps the account callbacks of a holder that may have work on its way, until each is released by name. The client still owes those answers after a surrender.
- **Tests:** `TestX400...` in `meta/leases` and `client/cache`.
- **Cost:** such a change waits for that client, within the bounds of X162. A primary that is handing over does not wait.
