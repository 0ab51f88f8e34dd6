# X3702. Another thread's wait hides a deadlock

- **Found by:** a review of X3191's fix.
- **Showed:** two processes that each had a second thread waiting for some lock never got `EDEADLK`.
- **Cause:** the primary kept one wait for each process, and the threads' reports kept replacing each other.
- **Fix:** it keeps every wait, and searches all of a process's.
- **Test:** `TestX3702...`
