# W21. A restore in the browser took names that it said would stay

- **Found by** independent testing of the file browser.
- **Showed.** A file and a folder that had been renamed since the snapshot lost their new names.
- **Cause.** A restore undid renames.
- **Fix.** A restore now only adds and replaces names.
- **Test.** `TestW21...` in `test/access`.
- **Cost.** What was renamed comes back as a copy.
