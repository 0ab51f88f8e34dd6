# K6: uploads that never ended counted nowhere

- **Found by** earlier reviews, and reproduced by that of 0f0cbb5.
- **Seen:** a user with a quota of 1 MiB and no file filled a site.
- **Cause:** only uploads that said that they were growing were counted.
- **Fix:** whole uploads count too, against a limit of the same size. At the limit one of a person's goes on, so that any blob can be saved, and the others wait for it. A second hop never waits: it is refused, and fetched afterwards.
- **Test:** `TestK6UploadsThatNeverEndDoNotFillASite`.
- **Cost:** beyond a sixteenth of a store, or 8 GiB, one person's uploads to it go one at a time.
- **Left:** the one that goes on can take 1 GiB, which matters only on a store that has no more than that free.
