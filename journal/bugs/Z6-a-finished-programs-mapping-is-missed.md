# Z6: another machine reads old bytes after a mapping's program has exited

- **Found by:** independent testing of the documented limits.
- **Showed:** a program closed its descriptor, filled the mapping and exited. A read elsewhere missed the stores.
- **Cause:** by reading, they are saved at `RELEASE`, for which nobody waits.
- **Fix:** none yet.
- **Test:** its script in `test/finds`.
