# W30. The console's time left was far too long as a catch-up began

- **Found by** independent testing of the console.
- **Showed.** One of 8 s read "33 min left". A site that had just died was drawn as "reads only".
- **Cause.** Repair's rates count finished batches, and are averaged from zero. A dead server is up for as long as others say that they have heard it.
- **Fix.** The estimate takes repair's rate on the link if that is higher. A site whose servers did not answer is drawn as "not answering".
- **Test.** `TestW30...` in `internal/admin/status`, for the estimate.
- **Cost.** None.
