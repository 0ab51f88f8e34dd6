# KJ28. Under `@TIME`, a guess at another's deleted name gives `EACCES`, which confirms it

- **Found by** a review of what the journal admits.
- **Shows.** `TestAFormerEntryLeadsOnlyWhereALookUpWould` has the answer: an entry with times, and no name.
- **Why it stands.** The two cases must give one error. `ENOENT` for both would tell a program that a file which existed did not.
  `EACCES` for both would fail every look-up of an absent name, in each directory where a colleague has deleted anything. security.md states it.
- **Test.** It is open as X3629: `TestX3629...` is expected to fail.
