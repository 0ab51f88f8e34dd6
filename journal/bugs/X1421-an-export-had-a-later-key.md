# X1421. After a power loss, an export of changes could have a key from a later record

- **Found by** a tester of the servers, by reading.
- **Showed:** in a test of the database alone. The importer's state had a key that its last record had yet to make.
- **Cause:** the index of changed keys is durable at once, and a commit's mark is not, so the index can be ahead. Such a key was read from the state, but if that lacked it, the index's value stayed.
- **Fix:** a key that the state lacks is exported as deleted.
- **Test:** `TestX1421...` in `internal/meta/metadb`.
- **Cost:** none.
