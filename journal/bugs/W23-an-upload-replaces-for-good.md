# W23. A file that an upload replaced was gone for good

- **Found by** independent testing of the file browser.
- **Showed.** In a home with no trash, Replace kept nothing, and did not say so.
- **Cause.** Only removals asked for the safety net.
- **Fix.** As for W1. The page says that the old file becomes an earlier version.
- **Test.** `TestW23...` in `test/access`.
- **Cost.** As for W1.
