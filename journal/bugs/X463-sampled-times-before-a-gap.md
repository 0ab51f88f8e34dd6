# X463. Sampled times counted as lost if a true gap followed them

- **Showed.** A file had 120 quick edits in its project, and then some outside it. `@TIME` lacked the file for all but the first 20, where it should have given the last version before.
- **Cause.** A gap began where the last version ended, although X107's fix records how far sampling went on from there.
- **Fix.** It begins where that ended.
- **Test.** `TestX463...` in `meta/namespace`.
- **Cost.** None.

**Found by** a tester of X107's fix.
