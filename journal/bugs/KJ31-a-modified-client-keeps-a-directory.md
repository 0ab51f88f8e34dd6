# KJ31. A modified client can keep others out of a directory that it may write

- **Found by** a review of what the journal admits.
- **Shows** (read). [144](../144-the-waiter-pays.md) lists what it can do, until `twinfs evict` or a revocation.
- **Why it stands.** The primary cannot tell it from an honest mount on a slow path, whose programs have been told that their changes were made.
  A time limit was tried, and lost such changes (X162). Waiters get `EBUSY`, and nothing is lost or shown. It is the known issue X3553.
