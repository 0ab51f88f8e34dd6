# G13. Repeated MOVEs of a directory deleted it

- **Found by** the review of 0f0cbb5.
- **Showed.** The same MOVE, sent several times at once, left the files under neither name.
- **Cause.** A late request cleared the way by name, and found there what the first had just moved.
- **Fix.** As for G5. The rename depends on the inodes of both source and destination. A DELETE of a tree, which also waits for a turn, now deletes only the inode that it saw.
- **Test.** `TestG13...` in `test/access`.
- **Cost.** A request that is overtaken gets 409.
