# X4400. A late compaction costs an absent server the whole state

- **Found by:** `TestCatchUpCostsOnlyWhatChanged`, in CI, and then in 4 of 240 runs on starved cores.
- **Showed:** the index of changed keys was dropped though it was small, so a returning server was sent the whole state. Nothing was lost.
- **Cause:** the index goes when it outgrows the state. Pebble's estimate of it also counts an earlier index that awaits compaction. The guard against that counted bytes before compression, and so was too high to help.
- **Fix:** the guard counts the tables' sizes on disk. No format changes.
- **A first fix** kept the real size only in memory, since the count was stored inside the last table. A restart then brought back that table's size before compression: 37,754 bytes for 32,957.
  So the count now has a table of its own, which is ingested with the others. That costs one more small file and sync for each extension of the index.
- **What is left:** a key that is in many tables counts each time. So an index of a few busy keys can still go early, if an earlier one awaits compaction just then.
- **Tests:** `TestX4400...` in `metadb`. The one that holds compactions back failed 20 of 20 runs before. The one of the stored count failed 5 of 5 with the first fix. Both now pass 100 of 100.
