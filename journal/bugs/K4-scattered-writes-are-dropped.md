# K4 = F9. Scattered writes to a fragmented file were refused at close, and dropped

- **Found by** earlier reviews, and reproduced by that of 0f0cbb5.
- **Showed:** 20,000 writes all over a file of 1.5 million extents succeeded, and `close` gave `EFBIG`.
- **Cause:** The client gathered 32,768 edits, and the primary rewrites only 10 MiB of a file's pages in one save.
- **Fix:** The client estimates the pages that its writes over saved bytes touch, and saves at 3,000. A merge of mapped pages keeps to the same bound.
- **Test:** `TestK4WritesScatteredOverAFragmentedFileAreSaved`, `TestF9ScatteredWritesToAFileOfManyExtentsAreSaved`.
- **Cost:** A commit for each 3,000 scattered overwrites, where there was one for 32,768.
- **Left:** a private handle's one atomic save (X146). Long writes over shorter extents than the estimate allows for are saved, as the primary reads only their ends: `TestK4LongWritesOverTinyExtentsAreSaved`.
