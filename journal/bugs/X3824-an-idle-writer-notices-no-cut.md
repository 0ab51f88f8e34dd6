# X3824. An idle writer notices a cut too late to keep its range lease

- **Found by:** a review of the journal, in [X2211](X2211-range-leases-lapsed-before-the-detour.md).
- **Shows:** a scripted client that holds a range lease, and has no call in flight, has told no follower of the cut after 1.5 s. A hung relay was not run.
- **Cause:** it pings the primary only every 3.75 s.
- **Open.** No fix was tried. Two pings a second from each such holder would do, and could nearly double what a crowd costs the primary.
- **Test:** `TestX3824...` in `client/metaclient`, marked.
