# G1. A link to one file read its maker's private files

- **Found by** the review of 0f0cbb5.
- **Showed.** Someone who swapped two directories while he fetched a link got a file of mode 0600.
- **Cause.** The mark was read by path, and the path was then resolved again.
- **Fix.** The path is resolved once. The mark is read from that inode, and all the work is on it or relative to it.
- **Test.** `TestG1...` in `test/access`.
- **Cost.** A link to a folder follows no symbolic link, even one within the folder.
