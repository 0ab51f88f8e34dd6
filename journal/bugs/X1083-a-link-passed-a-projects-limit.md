# X1083. A link across projects let any user pass a project's limit

- **Found by** a tester of [X970](X970-a-rollback-of-a-second-name.md)'s fix.
- **Showed:** 17 MiB in a project of 1 MiB, by moving files there, linking them back, filling them and removing those links.
- **Cause:** it came with that fix. A link could cross if the file had ever had that name, and a file counts in one project at a time.
- **Fix:** it must have had that name and its present one together. Only an administrator's split can have put those in two projects.
- **Cost:** a rollback still cannot give back such a name if the file's other name is newer than its loss, or less than 2 s older. It says so.
- **Test:** `TestX1083...` in `meta/namespace`.
