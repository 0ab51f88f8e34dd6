# X4212. A restore of a version that is run again vouches for nothing

- **Found by:** independent testing of the core, after the fix of [X4210](X4210-a-repeated-rollback-vouches-for-nothing.md).
- **Class:** loss.
- **Promise:** limits.md: a restore vouches for the files that it puts back.
- **Showed:** a file was made in an outage and replaced, and the site returned. `versions restore NAME@TIME` put it back, and waited for the copy. After Ctrl-C it said "run the same command again to carry on".
  The second run exited 0 at once, on a two-site grid. Then the first site was lost, and the file gave `EIO`. A first run that is left to end waits, and the file survives.
- **Cause:** as in X4210, the second run found the file in place, and sent nothing that the gate would hold.
- **Fix:** it confirms the file. The script now says "right".
- **Test:** `TestX4212...` in `client`, which failed without the fix.
