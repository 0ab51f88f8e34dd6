# X230: a machine that missed the new `cluster.toml` still trusted a replaced voter

- **Found by** a tester of the first fixes.
- **Seen:** a metadata server was replaced, and the witness was started with the old file. It went on accepting the old machine's credential, though every other voter knew better. Two processes could so vote as one member.
- **Cause:** a replacement was recorded only in `cluster.toml` ([why](../029-replacing-a-voter.md)).
- **Fix:** the new machine's certificate, and its renewals, give the time of the replacement. Whoever sees one refuses that node's earlier certificates. Voters pass them on to one another, to stores and to clients,
  and keep them on disk. Only the authority signs them, so a stolen server cannot shut out the rest.
- **Tests:** `TestX230...`.
- **Cost:** a field in two messages, and a file `successors`. A process that has heard from nobody who knows cannot know; a store or client learns anew at each start. The new address is still only in `cluster.toml`.
  Replacements that were made with release 0.1.0 count from the node's next renewal.
