# X147. The Go client cannot open a file of over 300,000 extents while others keep saving to it (open)

- **Found by** a tester of the first fixes.
- **Showed:** The open failed: "the file changes faster than its layout can be fetched".
- **Cause:** It needs several replies of one generation, and servers keep only the newest.
- **Not fixed:** A server would have to keep a view for the reader.
- **Left to try:** The reader could send a fingerprint of each page that it has, and be sent those that differ, from one view. Nothing was built. The open fails clearly, and nothing is lost or shown wrongly.
- **Test:** `TestX147ALayoutOfSeveralRepliesCanBeFetchedWhileOthersSave`, marked.
