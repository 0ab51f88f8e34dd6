# X3300. A table that was cut short counted as damage only for some readers

- **Found by** CI, in which `TestX1095...` failed once.
- **Showed:** a view gave Pebble's "bad magic number" for a table that had not been opened yet. An export gave a bare `EOF` for one that had, and the database stayed in service.
- **Cause:** X1095's fix knew one error, in one reader.
- **Fix:** a short read stops the database as damaged, below Pebble. A view's errors are explained by the rule that the scrub and compactions use.
- **Test:** `TestX3300...` and `TestX1095...` in `meta/metadb`, with tables opened and not.
