# X906. The trash of a tree that had moved away was not listed

- **Found by** a tester of the operator's tools.
- **Showed:** a file was deleted, its directory was made a project or its project dissolved, and the directory was moved. `trash restore` said that the trash had nothing there.
- **Cause:** a listing read only the projects above and inside the directory, and the one of that time was now neither.
- **Fix:** it reads them all.
- **Cost:** a listing, and so a restore, takes time in proportion to the whole grid's trash.
- **Test:** `TestX906...` in `meta/namespace`.
