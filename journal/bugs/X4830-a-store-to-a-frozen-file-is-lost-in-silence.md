# X4830. A store to a mapping of a file that has since been frozen is lost in silence

- **Found by:** following up what [572](../572-breaking-immutable-trees-and-shares.md) left.
- **Class:** loss.
- **Showed:** a program mapped a file for writing, closed it, and did not touch it. `twinfs immutable on` succeeded. The program then stored, and unmapped with no error. The bytes were gone.
- **Cause:** FUSE does not tell of a mapping, so one that is untouched has no lease, and `on` cannot see it. When the lease was then refused, the mount gave the page all the same, as it does in an outage.
- **Fix:** no page is given under a lease that was refused for an immutable tree. Each read asks again, so a thaw ends that.
- **Not chosen:** having `on` refuse. Servers do not hear of opens, and asking every mount would make `on` wait for the slowest.
- **For users:** such a program gets `SIGBUS`, even if it only reads. Before Linux 6.6 a `read` through its `O_RDWR` descriptor fails too. Only opens from before the freeze, or by a hard link outside beside such an open, are affected.
- **Test:** `TestX4830...` in `test/caching`.
