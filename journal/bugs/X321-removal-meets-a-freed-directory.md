# X321. A slow removal of a tree stopped at a directory that another had removed

- **Found by** a developer, while working on related bugs.
- **Showed.** `twinfs rm -r` failed with "the file no longer exists", and left the rest of the tree. A DELETE gave 404 for a tree that was still there.
- **Cause.** A name that was missing counted as removed. But once a directory has been freed, after the grace period, steps in it get another error.
- **Fix.** That error counts as removed too. If it concerns the top of a DELETE, the gateway looks whether that was removed or moved, as in X110.
- **Test.** `TestX321...` in `client`.
- **Cost.** None. A token with scopes still gets 403 there, since a freed directory is in no scope.
