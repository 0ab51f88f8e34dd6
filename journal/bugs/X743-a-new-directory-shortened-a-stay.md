# X743. After a split or a dissolution, a move into a new directory made versions and trash expire early

- **Found by** a tester of X702's fix.
- **Showed:** after `mkdir new; mv f new/`, the file's versions went at the old project's shorter time. So did the trash of a directory that was moved there.
- **Cause:** [X600](X600-history-expired-by-another-project.md)'s fix passed on nothing from below a directory that was born since, as that may have come out of another project's trash. A new one looks the same.
- **Fix:** [X702](X702-a-rename-shortened-a-versions-stay.md)'s rule applies there too, for versions, former names and trash: they pass between nested projects, if they fit.
- **Test:** `TestX743...` in `meta/namespace`.
- **Cost:** a directory that is restored from the trash into such a project brings its past too, when that is due, if it fits. For what does not fit, see [X742](X742-a-moved-files-past-needs-room.md).
