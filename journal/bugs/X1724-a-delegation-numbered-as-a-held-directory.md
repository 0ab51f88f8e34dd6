# X1724. A directory's maker could take another's hold on it without a wait

- **Cause:** a client chooses its delegations' numbers, and could choose that of a directory which it had made. Both leases then had one subject. Ending the delegation recalled the other
  account's hold without waiting for it, so the `EndHold` that followed found no holder, and a live mount's deferred creations could be refused.
- **Fix:** no delegation begins with an inode's number, and no directory is held whose number is a delegation's.
- **Cost:** one more key is read for each request for a lease.
- **Test:** `TestX1724...` in `internal/meta/namespace`.
