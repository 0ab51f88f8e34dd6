# W22. Deleting a project with snapshots was refused only after its files had gone

- **Found by** independent testing of the file browser.
- **Showed.** The browser showed a refusal, and the folder was empty.
- **Cause.** Only the removal of the top is refused, and that comes last.
- **Fix.** A `DELETE`, and a `COPY` or `MOVE` that would replace a tree, first look for such a project in it.
- **Test.** `TestW22...` in `test/access`.
- **Cost.** One query for each directory, and a listing of each that has subdirectories.
