# X4231. The runbook's `tar` drops attributes, and fails at an inner project

- **Found by:** independent testing of the operator's tools, which followed the runbook to the letter.
- **Promise:** the runbook's incremental backup restores the tree.
- **Showed:** the first backup was to be "a plain `tar`", which keeps no ACL or extended attribute. A file of mode 600 that was shared with one user came back writable by its whole group.
  The restore left out every `trusted.*` attribute. And `tar` failed with `EXDEV` at a project inside another, even in the fresh start that the runbook prescribed for that case.
- **Cause:** the runbook. `tar -x --xattrs` unpacks only `user.*`, and a snapshot does not let anyone open an inner project's top.
- **Fix:** the runbook names the options for all three.
- **Test:** none of its own. The new lines were run by hand, with an ACL, both kinds of attribute and an inner project that was renamed. `TestX3873...` runs them too.
