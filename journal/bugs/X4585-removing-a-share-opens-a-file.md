# X4585. Removing a share opens a file

- **Found by:** testing the promise that a removal gives nobody a right.
- **Class:** way in.
- **Showed:** inside a share with Bob, a file of mode 0644 was closed to him with `setfacl -m u:bob:-`. `--remove bob` took that entry away, so he could read it as one of the others.
- **Cause:** every entry for him that was not there before counted as the share's.
- **Fix:** an entry stays if it keeps him from reading what the owner and either the group or the others may read. No share gives such an entry.
- **Limit:** a default ACL that the share began goes with it, even if its other entries have been narrowed by hand.
- **Test:** `TestX4585...` in `test/commands`.
