# X3590. A restore waits for one dead store, and leaves the other files

- **Found by:** independent testing of the core's fixes.
- **Class:** hang.
- **Promise:** `snapshot restore` puts a tree back, and one file that cannot be copied holds up no other.
- **Showed:** a site and one store were down. `snapshot restore` stood for minutes at a deleted file that was on that store, and left the files whose stores were up. Release 0.3.0 ends at once.
  `snapshot create` hangs likewise if the two stores of one file are down.
- **Cause:** the fix of X3452 undoes that of X3455. `makeWhole` now waits in `awaitSource` for every caller, for up to ten minutes, and `copyFirst` charges such an attempt only 6 s of its 45.
- **Fix:** restores and snapshots do not wait for a store that is down, beyond `copyPatience`.
- **Test:** `TestX3455...`.
