# X527: a directory that is in use can look empty after it escapes a removal (open)

- **Found by** reading [X522](X522-a-live-directory-shown-empty.md)'s fix.
- **Shows:** by its name the directory is right. Through a descriptor or a working directory from before the race it is empty.
- **Cause:** X522's condition is left out where the call cannot start again: on a second try, and for callers outside the mount's process namespace, whose tries cannot be told apart.
  It is also left out of `rmdir` on a mount that writes behind, since a change with a condition waits for both sites.
- **Left to try:** always setting the condition, at the price of an `ESTALE` after two lost races; and teaching the shadow to check it.
- **Test:** `TestX527...`, marked as a known bug.
