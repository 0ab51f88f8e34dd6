# X3612. A stopping mount drops a mapping's last stores

- **Found by:** a review of what [X3067](X3067-sigterm-drops-a-mappings-stores.md) left.
- **Shows:** Stores to a mapping in the last moments of a mount that got SIGTERM are lost, and it exits 0.
- **Cause:** `collectStores` runs once, before the mount detaches.
- **Open.** No fix has been tried. One that might do: exit non-zero if a file that may have stores is still mapped at the end.
- **Test:** `TestX3612...`, which is expected to fail.
