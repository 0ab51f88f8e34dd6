# T9. Whoever could write a directory could destroy others' files and versions

- **Found by** the review of 0f0cbb5.
- **Showed:** Bob removed Ada's file and emptied the trash, or moved it out of the project and removed it there.
- **Cause:** the deleter could discard, and any move out of a project was allowed.
- **Fix:** only the owner or root discards. Another's file is not renamed (`EXDEV`) or restored to where the trash is off or shorter.
- **Test:** `TestT9OnlyItsOwnerCanDestroyAFilesVersions`, `TestT9AnothersFileCannotBeRestoredToWhereNothingIsKept`.
- **Cost:** `trash empty` leaves others' files, and fails. `mv` of another's file out of such a project copies it.
