# W29. Enter in a link's box made a second link

- **Found by** independent testing of the file browser.
- **Showed.** Both were live, and listed in the same words.
- **Cause.** Enter presses a form's first button.
- **Fix.** The box is no part of the form. The list says which link is the one shown.
- **Test.** `TestW29...` in `test/access`.
- **Cost.** None.
