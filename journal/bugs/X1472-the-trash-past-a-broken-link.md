# X1472. `trash list LINK/f` said that the trash was empty, if the link's target had been deleted

- **Found by** [X1340](X1340-a-slash-after-a-link.md)'s fixer, as what that leaves.
- **Cause:** the path was taken by its spelling, and the trash knows the file by the target's path.
- **Fix:** if nothing is found by that spelling, `trash list` and `trash empty` fail, and say to name the target. The link is not followed, as a directory may have had its name before.
- **Cost:** a look-up more for an empty listing below a missing directory.
- **Test:** `TestX1472...` in `test`.
