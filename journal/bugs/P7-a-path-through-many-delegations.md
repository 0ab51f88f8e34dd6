# P7. A path through many users' directories gave `EBUSY`

- **Found by** the audit of 0f0cbb5.
- **Showed.** `twinfs cat` of a closed file failed, with no fault, when a different user was writing behind at each of 12 levels of its path.
- **Cause.** A request gave up after eight refusals with `Held`, even if each was for another directory.
- **Fix.** Refusals are counted for each directory.
- **Tests.** `TestP7ARequestMakesWayThroughAnyNumberOfDirectories`, and the audit's `a_path_leads_through_the_directories_of_many_users`.
- **Cost.** None.
