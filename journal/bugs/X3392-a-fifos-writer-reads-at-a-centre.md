# X3392. On a centre's mount, either right to a FIFO gives the other

- **Found by:** the fix of D9, as what that leaves.
- **Showed:** as D9, on a mount without the kernel's checks.
- **Cause:** those go by the machine's groups, and a centre's users have the grid's. See [353](../353-the-kernel-checks-permissions.md).
- **Fix:** where a mount has several users and the kernel does not check, only a FIFO's owner may open it without both rights. See [405](../405-no-one-rule-for-permissions.md).
- **Cost:** X3730.
- **Test:** `TestX3392...`
