# X232: a user who may not open a file can keep it in being (open)

- **Seen:** a modified client looked up another user's private file and reported it as open. Its owner deleted it, and it was never reclaimed.
- **Cause:** a hold is proved by the signature of a look-up, since opening a file tells the primary nothing.
- **Fix:** none was tried. Checking the mode at each report would free the files of honest programs after a `chmod`. It takes a second signature, given only with the right to open, which clients of 0.1.0 do not send.
- **Test:** `TestX232AUserWhoMayNotOpenAFileCannotKeepItInBeing`, expected to fail.
