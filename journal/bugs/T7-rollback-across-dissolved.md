# T7. A rollback across a dissolved project removed files, and succeeded

- **Found by** the review of 0f0cbb5.
- **Showed:** files that had been replaced there were taken for new ones.
- **Cause:** nothing recorded that those directories' history was shorter than that of the project which adopted them.
- **Fix:** a directory that leaves a dissolved project is stamped with when its own history begins, in the stamp for a first save, which directories did not use. A rollback to before that leaves it, and fails.
- **Test:** `TestT7ARollbackLeavesADissolvedProjectThatKeptNoHistory`.
- **Cost:** none to the format. Directories that release 0.1.0 adopted have no stamp.
