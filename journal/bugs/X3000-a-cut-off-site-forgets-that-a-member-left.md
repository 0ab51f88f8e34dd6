# X3000. A cut-off site forgets that a member left a group

- **Found by** independent testing of the core, as an ordinary user.
- **Class:** security.
- **Promise:** a cut-off site may keep old accounts only "until it catches up", and this one took part in the change.
- **Showed:** a group's file was replaced while Southmere was away. On the two-site grid, before the new contents had crossed, bob was taken out of the group, and was refused the file. Southmere was cut off again. His mount and `twinfs cat` then gave him the older contents.
- **Cause:** the look-up gives the replaced inode as a stand-in, with no grant, and the client opens it by number. That inode is `Gone` from the latest state, so `ReadStale` (`meta/namespace/stale.go`) hands the whole request to a checkpoint, which judges the caller by its own accounts. He is rightly refused while the safety net keeps the inode.
- **Fix:** every older state takes the caller from the latest one. That also lets in those who joined a group during the absence.
- **Test:** `TestX3000...` in `internal/meta/namespace`.
- **Cost:** None.
