# X464. The file browser showed no sites for some files if its token expired just then

- **Showed.** `TestAResearcherInABrowser` failed on a starved machine: 24 rows never said where they were safe.
- **Cause.** Look-ups that failed for want of a token, which could take a minute, were answered as files that cannot be described. The page does not ask again about those.
- **Fix.** The request ends with its token, and gets 401. The page renews the token and repeats it.
- **Test.** `TestX464...` in `test/access`.
- **Cost.** None.

**Found by** a tester of X114's fix.
