# X1095. A metadata server exited when it read a table that had been cut short

- **Found by** a tester of the core. No client saw an error, and a restart mended it.
- **Cause:** Pebble gives a bare `EOF` for a table that is open, and only damage has a server set its database aside.
- **Fix:** that counts as damage.
- **Cost:** none.
- **Test:** `TestX1095...` in `meta/metadb`.
