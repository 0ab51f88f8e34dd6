# X741. After a restore, a name that a sync gave to a new user led to the old account

- **Found by** [X640](X640-a-sync-lists-no-revocations.md)'s fixer, by reading.
- **Showed:** a sync removed a user and added a namesake, and an earlier backup was restored. A credential that was then issued to the name read the departed user's private files.
  So it was after a forced promotion, and after `user remove`.
- **Cause:** the administrator's list of revocations had credentials, and no accounts.
- **Fix:** an entry says whom the name led to afterwards. If the entry was lost and the name leads to another, that account is removed.
- **Tests:** `TestX741...`.
- **Cost:** one more field in the list, and a command that adds to it reads the table of users. Somebody who was only renamed in LDAP is removed too. The next sync gives them their number and files again, but not memberships or mappings that were made by hand.
