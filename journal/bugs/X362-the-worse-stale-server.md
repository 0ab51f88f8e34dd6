# X362. Of two stale servers with the same journal, clients could choose the worse

- **Found by** a developer, while working on related bugs.
- **Showed:** by reading `compareStale`, and then in a test. The chosen server could fall back past a save that its neighbour had taken part in, or give `EIO` for a file that its neighbour could serve. The answers were flagged.
- **Cause:** servers were ranked by their oldest checkpoints alone, the later the better. So an extra, older checkpoint counted against its server.
- **Fix:** a server tells of all its checkpoints, and they are compared newest first, which is the order in which a read tries them.
- **Test:** `TestX362StaleReadsPreferTheServerWhoseCheckpointsHideLeast`.
- **Cost:** one new field, `Availability.checkpoints`. One server answers for all files, so where each has a state that the other lacks, some file may still be better served by the other.
