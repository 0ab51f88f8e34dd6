# X970. A rollback could not give back a name of a file that has another in a second project

- **Found by** a tester of [X901](X901-a-second-name-stopped-versions.md)'s fix.
- **Showed:** after `rm /data/g`, `versions rollback /data` failed with "not in the same project".
- **Cause:** it gives the name back by a link, and none may cross projects.
- **Fix:** one may, if the history has that file under that very name. At first only a removal counted, and a tester of that found `mv f g; rm g`.
- **Cost:** none.
- **Test:** `TestX970...` in `meta/namespace`.
