# X840: a restore or a forced promotion revives credentials that the administrator's list lacks (open)

- **Found by** a developer, as part of [X361](X361-revoked-keys-come-back.md).
- **Shows:** a credential that was revoked from another folder, or whose list was not copied, works again. After a promotion, a listed one also works until the command has revoked it again.
- **Cause:** the only other record was on the disks that are lost.
- **Why it stays:** without the list, a restore can only keep every credential or revoke them all, as X361's fix does with keys. That would include the nodes' and the administrators', and leave nobody to issue new ones.
  Revoking only those of users and centres, or having the stores keep revocations, was not built.
- **Test:** `TestX840...`, expected to fail.
