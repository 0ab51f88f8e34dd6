# X3741. A truncating open waited for itself

- **Found by:** CI. It came with X3574's fix.
- **Showed:** if an open with `O_TRUNC` crossed a change of mode, calls on that file waited 10 s, and some gave `EIO`. With X3740's fix alone they waited for ever, in one run of four.
- **Cause:** the open imposed a size, and then `dropACLs` waited for a child's stat. That stat waited for the open's reply, as a dump of the goroutines showed.
- **Fix:** `dropACLs` waits for no child in a call whose reply may be awaited. The kernel may then keep the ACL until the next look-up or stat, as in X3731.
- **Test:** `TestRacingCallsGiveOnlyOrdinaryErrors`, which meets the race only in some runs.
