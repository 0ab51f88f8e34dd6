# X3612. A stopping mount drops a mapping's last stores

- **Found by:** a review of what [X3067](X3067-sigterm-drops-a-mappings-stores.md) left.
- **Shows:** Stores to a mapping in the last moments of a mount that got SIGTERM are lost, and it exits 0.
- **Cause:** `collectStores` runs once, before the mount detaches.
- **Fix:** once it has detached, the mount refuses all calls, waits for those in progress, and has the kernel write back and drop the mapped pages. Only then does it save.
- **Cost:** a program that touches such a mapping afterwards gets `SIGBUS`.
- **Test:** `TestX3612...`
