# X1422. An import that failed had already dropped the journal's last records

- **Found by** a tester of the servers, by reading.
- **Showed:** in a test of the database alone. A follower commits what it shares with the primary before it imports, but not until it has heard that its site was dropped.
  If it was cut off again during such an import, its flagged answers would lack the last changes that were confirmed while it was in sync.
- **Cause:** `Import` began by cutting all that was not marked as committed.
- **Fix:** it cuts nothing. Those records go with the old journal, in the step that installs the new state. A failed import is like one that was never ordered.
- **Test:** `TestX1422...` in `internal/meta/metadb`, which also loses power at every step.
- **Cost:** none.
