# X4894. A container reached beyond its bind

- **Found by:** [a second tester](../671-breaking-relays-containers-and-atimes.md), before any release had it.
- **Showed:** in a container with its own network, and only one directory bound, read-only, `twinfs cp twinfs:/PATH` fetched any file of that user's. Under 0.4.0 such a container was confined. One whose root can become any user would have had all their files.
- **Cause:** the mount called any command that asked, and commands name files from the grid's root.
- **Fix:** it calls only a process that has the whole grid, writable if the mount is, unless it was given `--trust-containers`.
- **Test:** `TestX4894...`.
