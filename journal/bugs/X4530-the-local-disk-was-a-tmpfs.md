# X4530. The local disk that a mount was compared with was a tmpfs

- **Found by:** the second whole run of the new CI, in `TestRightsAreAsOnALocalDisk`, once in 29,631 random acts. It was that run's only failure.
- **Showed:** an owner who is not in a setgid directory's group removed its ACL. The mount kept the bit, and the "local disk" cleared it.
- **Cause:** the test's. CI had just moved `TMPDIR` to memory, and the reference moved with it. The same five calls give 2775 on ext4 and 775 on tmpfs, on kernel 7.3. twinfs follows ext4.
- **Fix:** the two tests that draw unseeded acts take their reference from `gridtest.LocalDisk`, which is in `/var/tmp`. Their acts and judges are unchanged. `TestX4530...` forces the case on both.
