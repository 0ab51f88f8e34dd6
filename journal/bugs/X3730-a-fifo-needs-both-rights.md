# X3730. On a centre's mount, another user's FIFO needs both rights

- **Found by:** the fix of X3392, whose cost it is.
- **Shows:** writing to another's FIFO of mode 622, or reading one of mode 644, gives `EACCES`. So it does on any shared mount with `--default-permissions=false`.
- **Cause:** whoever has one end can open the other, and the mount gets no request.
- **Fix:** open. The refusal is better than the way in. Grant both rights, or mount with `--default-permissions`.
- **Test:** `TestX3730...`
