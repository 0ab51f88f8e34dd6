# X3475. A far command is refused in a cut

- **Found by:** independent testing of the operator's tools.
- **Class:** other promise. It is a regression.
- **Promise:** promises.md 3: a client that can reach the lease holder writes through it.
- **Showed:** the link was cut. A machine reached both sites, and the lease holder's with a round trip of 0.4 s or more. Every `twinfs mkdir` there gave `EROFS`. At 0.3 s they succeeded, as 0.3.0's do at 0.8 s.
- **Cause:** the fix of C4. `noteMarooned` takes a server that has not answered within a second of the client's start for silent, though its handshake is under way. A marooned server then ends the wait at once. A slow name server should do the same.
- **Fix:** a server that has not refused the connection gets 2 s for its handshake. Once that is done, it is waited for as in a failover.
- **Test:** `TestX3475ANewClientWaitsForAFarServerThatHasShakenHands`.
- **Cost:** at a site that is cut off, a new command is refused after 2 s, not one.
