# W28. The page said nothing while its gateway was silent

- **Found by** independent testing of the file browser.
- **Showed.** After 45 s it was still dimmed, and a cancelled upload was still to go.
- **Cause.** Nothing timed a request, and an upload's first steps did not heed Cancel.
- **Fix.** A notice shows once a request has waited for four seconds. Those steps can be cancelled.
- **Test.** `TestW28...` in `test/access`.
- **Cost.** None.
