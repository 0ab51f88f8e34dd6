# X911. `node remove` said that a forgotten store's disk could be reused

- **Found by** a tester of the operator's tools.
- **Showed:** stores were added and filled after a backup, and were down when it was restored. They had the last copies of a file, and were removed without `--force`.
- **Cause:** a store that the catalog lacks was taken never to have joined.
- **Fix:** it is refused while any file has no known copy, or either site's orphans are kept.
- **Cost:** one that really never joined then needs `--force` too.
- **Test:** `TestX911...` in `meta/repair`.
