# X4240. Overloaded servers passed for steady

- **Found by:** the logs of `TestO15...`, run at about 30 runnable threads a core to check the fix of X4113, which brought it.
- **Showed:** all four metadata servers were starved alike, and yet some were left out as "far slower than the others".
- **Cause,** by reading, and then shown in the simulation: a server that says it is overloaded counted none of its freezes. So one that was not overloaded seemed to freeze alone.
- **Fix:** overload still excuses a server's own freezes, but they now keep any other from counting as slow alone.
- **Test:** `TestX4240...` in `testing/sim`. The real run was not repeated at that load.
