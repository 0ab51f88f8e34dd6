# Z6: another machine reads old bytes after a mapping's program has exited

- **Found by:** independent testing of the documented limits.
- **Showed:** a program closed its descriptor, filled the mapping and exited. A read elsewhere missed the stores.
- **Cause:** they are saved at `RELEASE`, for which nobody waits.
- **Fix:** an open for reading asks the mounts that have leases on the file, and waits for their releases. See [375](../375-a-reader-asks-the-writers.md).
- **Test:** `TestZ6...`
