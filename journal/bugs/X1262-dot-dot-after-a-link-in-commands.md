# X1262. Some commands took `link/../x` for `x`

- **Found by** a tester, for `find`; its fixer found the others.
- **Showed:** `find` and `ls` listed the right directory, but printed the paths of another, which `xargs twinfs rm` would have removed from.
  `versions list`, `versions restore`, `versions rollback` of a file and `trash restore` acted on the other directory's file.
- **Cause:** they tidied the path with package `path`, which cancels a name against `..` even if it is a symbolic link.
- **Fix:** package `base/paths` leaves `..` for the look-up.
- **Cost:** such paths are printed with their `..`, as find(1) does. The roots of mounts and access keys, and users' homes, are still tidied by their spelling alone.
- **Test:** `TestX1262...` in `test`.
