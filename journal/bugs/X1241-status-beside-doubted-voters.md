# X1241. The status said that writes would resume while the voters waited for an operator

- **Found by** [X956](X956-old-voters-hide-empty-disks.md)'s fixer, as a cost of that fix.
- **Showed:** voters that count release 0.1.0's among three empty disks elect nobody. `twinfs status` could say that writes would resume by themselves.
- **Cause:** such voters are shown as recovering, and the status, which does not know the voters' releases, worked out that they would catch up.
- **Fix:** a server says that it doubts them (`Status.doubts_old_voters`). The status then says to upgrade them, put the disks back, or promote.
- **Tests:** `TestX1241...` in `status`, and in `test` with that release's witness.
- **Since:** protocol 4 is no longer spoken, so this guard and its tests have been deleted.
