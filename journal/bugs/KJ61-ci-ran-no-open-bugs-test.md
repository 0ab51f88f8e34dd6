# KJ61, KJ62. CI ran no open bug's test, and let the upgrade skip

- **Found by** a review of the journal.
- **Showed:** nothing called `.ci/bug-tests open`, so a bug that another fix had ended stayed on the list. The test of a loaded grid's upgrade was allowed to skip.
- **Cause:** the first was dropped to shorten CI. The second allowed for a checkout with no history, which the other tests of upgrades did not.
- **Fix:** `.ci/run` ends with the marked tests and the scripts of `test/finds`, and says which passed. It does not fail for that, since some bugs show only now and then. The upgrade may not skip.
  The four tests that still may skip need features of the kernel, which no package supplies.
- **Test:** `.ci/run` itself.
- **Cost:** up to 150 s of each run.
