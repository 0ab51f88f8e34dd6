# X3631. Servers that are paused together vouch for each other

- **Found by:** a review of what [KL38](KL38-a-paused-server-gave-old-answers.md) left.
- **Shows:** If the virtual machines of a site's two metadata servers are paused together, they can give old answers for 1.5 s afterwards, unflagged.
- **Cause:** A server checks its clock against its neighbour's, which has lost the same time.
- **Fix:** a stream's first batch, and any whose clock has leapt, waits for the other site's clock. The neighbour's still serves a sole site, and the check for drift each minute.
- **Cost:** one round trip of the link for each new connection, and so for each command. If the link is cut, or a trip takes over 200 ms, it waits for the lease to be renewed or to end.
- **Not covered:** a client that was paused with the servers. Its own cache has the same fault.
- **Test:** `TestX3631...`.
