# T14. A file that was rewritten during a copy was published cut short

- **Found by** the review of 0f0cbb5.
- **Showed:** `sync` succeeded with 34 MB of a file that had 134 MB, and then 19 bytes.
- **Cause:** an early end counted as success, and the source was not looked at again.
- **Fix:** a local source's size and `mtime` are compared after it is read, and before its copy gets a name.
- **Test:** `TestT14ACopyOfAFileThatIsRewrittenMeanwhileFailsOrIsWhole`.
- **Cost:** one `fstat` for each file. A log that is growing is left out, and the command fails.
