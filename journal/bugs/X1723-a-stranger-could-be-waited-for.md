# X1723. A client with no lease could be waited for without end

- **Cause:** any client may say that it has unfinished work under a subject, and is believed unless the recall names another account. An `EndDelegation` also recalls the directory that it names,
  and did so for no account, or for the sender's. So a user with no right to a delegated directory could make every later attempt to end that delegation fail with `EBUSY`.
  A token with scopes has its user's account, and could do the same to that user's directories and to all changes of projects.
- **Fix:** the directory is recalled only if the same session has it, and for that session's account. What a token with scopes says of unfinished work is ignored.
- **Tests:** `TestX1723...` in `internal/meta/namespace` and `internal/meta/primary`.
