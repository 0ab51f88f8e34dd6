# W26. A deleted link was not among the deleted files

- **Found by** independent testing of the file browser.
- **Showed.** The dialog said that it would be, and for a link to a folder that all in it would go.
- **Cause.** The list left links out, and rows did not say which names are links.
- **Fix.** Both do.
- **Test.** `TestW26...` in `test/access`.
- **Cost.** None.
