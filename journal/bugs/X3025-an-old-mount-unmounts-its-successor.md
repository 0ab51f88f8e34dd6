# X3025: stopping a mount that was unmounted lazily unmounted the new one in its place

- **Found by:** independent testing of mounts.
- **Showed:** jobs then saved to the local disk below.
- **Cause:** SIGTERM detached whatever was on the directory.
- **Fix:** a mount detaches the directory only if that has its own device.
- **Test:** `TestX3025...`
