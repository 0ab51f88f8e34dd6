# Y5. In an outage, background saves stopped at a file's 66th blob

- **Found by** independent testing of files' contents under stress.
- **Showed:** a log's next line stayed unsaved, though every part was on two machines.
- **Cause:** only a survey shows so large a file to be whole, and a background save started none.
- **Fix:** it starts one, and is run again if the file is whole. It still makes no copy.
- **Test:** `TestY5ASurveyLetsAWholeFileGrowAndCopiesNothing`.
