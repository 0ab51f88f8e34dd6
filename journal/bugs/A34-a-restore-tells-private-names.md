# A34. A restore told which names a private directory had

- **Found by:** independent testing of tokens.
- **Showed:** its answer to a project's owner differed for a name that existed.
- **Cause:** she could name any path.
- **Fix:** nobody can name a path below a directory that they could not search then. The reason for leaving such a path is withheld too.
- **Test:** `TestA34...`.
- **Cost:** she restores that directory whole.
