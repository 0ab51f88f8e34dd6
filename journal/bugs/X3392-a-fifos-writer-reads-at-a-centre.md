# X3392. On a centre's mount, either right to a FIFO gives the other

- **Found by:** the fix of D9, as what that leaves.
- **Showed:** as D9, on a mount without the kernel's checks.
- **Cause:** those go by the machine's groups, and a centre's users have the grid's. See [353](../353-the-kernel-checks-permissions.md).
- **Fix:** open. The writer needs the real node, so the only cure left is to refuse every FIFO of mode 622 or 644 to others.
- **Test:** `TestX3392...`
