# X4581. A FIFO in an immutable tree is open to all

- **Found by:** comparing the look-up in snapshots with that in the live tree.
- **Class:** way in.
- **Showed:** on a centre's mount, one user read what another wrote to her own FIFO of mode 0600.
- **Cause:** the kernel opens a FIFO without asking. The live tree checks for that at the look-up, and snapshots did not. They had the same hole, but no program has its FIFO's path in one.
- **Fix:** unless the kernel checks permissions, each user has a node apart for a FIFO or a socket there, and its name is not lent.
- **Not chosen:** the live tree's check. It asks for the right to write, which nobody has in a snapshot.
- **For users:** on such a mount a FIFO in a snapshot or an immutable tree joins only one user's programs.
- **Test:** `TestX4581...` in `test/caching`.
