# X1321. A flagged read undid the rename of a directory with a hard link in it

- **Found by** a tester of the core. It broke PR27.
- **Showed:** a tree made with `cp -al` in a site's absence took another's place once the site was back in sync. Cut off again, the site showed the replaced tree's file.
  Reading the code found two more ways: a directory that had been moved up to its parent's name, and `..` from a directory that had been moved.
- **Cause:** the search for a noted directory climbed from the file's first name, not from the one that was asked for. And any older file below that directory could stand in, at any depth.
- **Fix:** it climbs from the directory that has the name. Another file stands in only if it was at the same place below the noted directory. `..` is resolved in the latest state alone.
- **Cost:** `EIO` in those cases, and one or two more look-ups for each owed file in a flagged answer.
- **Tests:** `TestX1321...` in `meta/namespace`.
