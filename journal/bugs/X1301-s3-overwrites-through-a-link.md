# X1301. `aws s3 sync` overwrote another object through a link to a directory

- **Found by** a tester of the clients.
- **Showed:** with `latest -> run7` in the grid, a PUT of `latest/f`, which no listing had, replaced `run7/f`.
- **Cause:** such links are left out of listings, but changes followed them.
- **Fix:** below a bucket, a save through such a link takes only a free name, and a deletion follows none. Both get 403.
- **Test:** `TestX1301...` in `test/s3`.
- **Cost:** replacing or deleting needs the real key, also for a client that repeats a PUT whose answer it missed.
