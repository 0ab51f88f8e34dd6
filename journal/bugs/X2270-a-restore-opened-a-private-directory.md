# X2270. A restore opened a private directory

- **Showed** on reading the code: a member closes a directory, or moves it into a private one, and adds a file. The project's owner restores the project, and reads that file.
- **Cause:** the directory got its old mode or place, and kept its newer entries.
- **Fix:** only its owner or root may do that. A moved one comes back as a copy.
- **Cost:** after a stolen account's `chmod 700`, the project's owner can put the files back, but cannot reopen their directory.
- **Test:** `TestX2270...`.
