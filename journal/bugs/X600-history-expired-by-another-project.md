# X600. After a project was split or dissolved, a rollback emptied a directory and succeeded

- **Found by** a tester of the operator's tools.
- **Showed:** well within the time that the directory's project keeps, `@TIME` lacked its deleted and replaced files, and they were gone for good.
- **Cause:** trash, former entries and versions expired by the project of their time, but the directory's present project said how far back its history was whole.
- **Fix:** what is due in its own project passes to the one that has its directory now, if that keeps it longer (`namespace/heir.go`).
  That is not so for a file that was renamed since, or a directory that came out of the trash since, or anybody could charge a past to another project.
  Such a directory is stamped with what it lacks, so a rollback fails. Such a file's versions were always reported as lost.
- **Tests:** `TestX600...` in `meta/namespace`.
- **Cost:** each expiry climbs to its project's top. What passes counts against its new project, even beyond a limit. `trash list` shows the earlier date until then. No format changes.
