# X4232. `runuser` takes the restore's flag for its own

- **Found by:** independent testing of the operator's tools.
- **Promise:** the documents' commands work as written.
- **Showed:** recovery.md says to add `--lose southmere` to `runuser -u twinfs twinfs restore FILE northgate-meta1`. That gives "runuser: unrecognized option '--lose'".
- **Cause:** `runuser` reads options anywhere before a `--`.
- **Fix:** the step has the `--`.
- **Test:** none. Both forms were run by hand, with `echo` as the program.
