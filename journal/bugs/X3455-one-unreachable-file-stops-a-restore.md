# X3455. One file that is out of reach stops a snapshot's restore

- **Found by:** independent testing of the core.
- **Class:** other promise.
- **Promise:** `snapshot restore` puts a tree back, and one file that cannot be copied holds up no other. Journal 331 commits such a restore for that very reason.
- **Showed:** with a site and one store down, the restore of 30 files waited 54 s and failed. It left 17 of the 20 whose stores were up. In a larger tree, a second run took 69 s and gained seven files.
  `versions rollback` stopped in the same way, but its second run did all that could be done.
- **Cause:** a step that gives such a file its name is committed, and then answered with `Unknown` once `copyPatience` is spent. `snapshotRestore.restore` stops at any error, and so does a rollback at `Unknown`.
- **Fix:** such a step's answer also has its result, so the restore goes on, and fails at the end. A rollback names such a file as left, and goes on too.
- **Test:** `TestX3455...`.
- **Cost:** each step that has such a file waits for it afresh, though not for a save's ten minutes.
