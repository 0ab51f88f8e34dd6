# W24. A dialog that had been closed showed no failure

- **Found by** independent testing of the file browser.
- **Showed.** A restore stopped at a quota, with no message.
- **Cause.** The failure was written into a dialog that had left the page.
- **Fix.** The dialog opens again to show it.
- **Test.** `TestW24...` in `test/access`.
- **Cost.** None.
