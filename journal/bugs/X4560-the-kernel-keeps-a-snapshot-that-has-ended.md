# X4560. The kernel kept a snapshot that had been deleted, or closed to its reader

- **Found by** the author of [the loans](../490-the-kernel-keeps-snapshots.md), as a gap. No release had it.
- **Showed:** a program inside saw names for 5 s more. Through an open directory it could list them for ever.
- **Cause:** loans only ran out, and a listing's never did.
- **Fix:** while the kernel can answer from a loan, the mount asks twice a second whether each borrower may still enter. At a refusal it expires every lent name, drops the attributes and listings, and lends no more.
- **Tests:** `TestX4560...`, in `kernelcache` and `test/caching`.
- **Cost:** a mount keeps its cache lease for 5 s after it last lent, and while a snapshot's directory is open. A kernel before Linux 6.5 is lent no names.
