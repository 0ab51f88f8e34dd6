# X702. After a project was split or dissolved, renaming a file made its versions expire early

- **Found by** a tester of X600's fix.
- **Showed:** well within the time that its project keeps, a rollback said that the file's contents were deleted for good.
- **Cause:** [X600](X600-history-expired-by-another-project.md)'s fix passed on no version of a file that had been renamed, as that may have come from any project.
- **Fix:** it passes if one project's directory is within the other's, and it fits the new one's limit on bytes.
- **Test:** `TestX702...` in `meta/namespace`.
- **Cost:** a file that is moved between such projects brings its versions too, when they are due, if they fit.
- **Later:** for a version that does not fit, see [X742](X742-a-moved-files-past-needs-room.md).
