# X3870. A salvage opens private files

- **Found by:** independent testing of the operator's tools.
- **Promise:** recovery.md has a salvage copy files with their owners and permissions. It says that ACLs do not come back, but not that anyone gains a right.
- **Showed:** a 0600 file was shared with one colleague by `setfacl -m u:cy:rw`, and came back as 0660 with no ACL. A 0700 directory came back as 0755. Once the tree was moved into place, another member of the group read that file, and one in that directory.
- **Cause:** in `internal/admin/salvage`, `rescue.setAttributes` takes the mode's group bits for the group's rights, though under an ACL they are its mask. `rescue.create` and `rescue.complete` make every directory 0755.
- **Fix:** directories get their old owners and modes. Under an ACL, the group and others keep only what every entry gave.
- **Test:** `TestX3870...`.
