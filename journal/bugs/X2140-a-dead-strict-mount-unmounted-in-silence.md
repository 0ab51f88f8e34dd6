# X2140. A dead strict mount was unmounted in silence, though its users had written behind

- **Cause:** the sign that a strict mount had begun to write behind was a socket's name, which died with the process. It was also bound in the background, so the first changes could precede it.
- **Fix:** the sign is turned round. A strict mount leaves a note in a local file that it has written nothing behind, and empties it before it first does. With no note, an unmount asks the mount, and so reports a dead one.
  The entry in `utab` now also comes before the first such change.
- **Rejected:** failing for every dead strict mount, which would fail scripts that have lost nothing. A file that says "writes behind", which a cleaner of `/tmp` would turn into silence.
  A flag on the superblock, which only root can set. A mark in the root's cached attributes, for which the mount must call itself, and could then hang for good if killed.
- **Cost:** one tiny file for each device number that was ever used, in `/run/twinfs-strict` or, for an ordinary user, `/tmp`. A bind mount of a strict mount is asked, as if it wrote behind.
- **Test:** `TestX2140...` in `test/writebehind`.
