# Q4. `salvage` did not list a change of an ACL

- **Found by:** independent testing of recovery.
- **Showed:** a user who had been shut out got in again after a promotion.
- **Cause:** only names, modes and owners were compared.
- **Fix:** ACLs, extended attributes and files' times are compared too, and the listing says which differ.
- **Test:** `TestQ29Q30Q4ASalvageListsAllThatTheLostHistoryHad`.
