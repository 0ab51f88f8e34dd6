# X1340. `trash list LINK/` said that the trash was empty

- **Found by** a tester of the operator's commands, with X1262, whose fix also covers `trash empty LINK/../x`.
- **Showed:** `trash list`, `trash restore` and `versions list` found nothing in `LINK/`, as the shell completes it, though its directory had deleted files.
- **Cause:** the path was tidied first, which dropped the slash that makes a link be followed.
- **Fix:** `beyondLink` in the client; `versions list` looks the path up as it was written.
- **Cost:** a look-up more for a path that ends in a slash. `trash empty LINK/` now empties the directory's trash, as `trash list LINK/` shows it.
  A path of the grid's that goes on past a link whose target is gone is still taken by its spelling; see [X1472](X1472-the-trash-past-a-broken-link.md).
- **Test:** `TestX1340...` in `test`.
