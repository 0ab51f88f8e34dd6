# G2. A link that was withdrawn worked again

- **Found by** the review of 0f0cbb5.
- **Showed.** A hard link from before a PUT, put back under the name, brought the old marks with it.
- **Cause.** A file that lost one of several names kept its marks.
- **Fix.** It loses them, as it does at a rename. A PUT has copied them to the new file by then.
- **Test.** `TestG2...` in `test/access`.
- **Cost.** Removing any of a file's names ends its links.
