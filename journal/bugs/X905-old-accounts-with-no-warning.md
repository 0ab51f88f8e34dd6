# X905. At a cut-off site the account commands gave old answers with no warning

- **Found by** a tester of the operator's tools.
- **Showed:** `credential list` called a revoked credential good. `user sync` found nothing to do, said "done", and left a departed user.
- **Cause:** the commands dropped the flag of the tables that they read.
- **Fix:** listings warn, as `ls` does. Every other command refuses a flagged table.
- **Cost:** `user sync --dry-run` needs a lease holder.
- **Test:** `TestX905...` in `test`.
