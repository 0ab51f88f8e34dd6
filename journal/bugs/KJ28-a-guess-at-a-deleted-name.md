# KJ28. Under `@TIME`, a guess at another's deleted name gives `EACCES`, which confirms it

- **Found by** a review of what the journal admits.
- **Cause.** The history of one name had an entry, with times and no name, for each of its withheld files.
- **Fix,** as X3629. It has none. Unless the caller may see what had the name at that time, one entry stands for all that the directory withholds of that time.
  So both guesses give `EACCES`, and only where the listing has `WITHHELD-files-of-other-users`. `ENOENT` for both would tell a program that a file which existed did not.
- **Test.** `TestX3629...`.
- **Cost.** Under `@TIME`, the look-up of an absent name reads the directory's history, unless the caller is root.
  Beside such a withheld file, `rollback` refuses a directory by a name that it has been given since.
