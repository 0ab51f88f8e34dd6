# X3619. A token reads the past that a new project inherits

- **Found by:** a review of what [A31](A31-a-token-read-the-past-from-outside-its-scope.md) left.
- **Shows:** If a token's folder is made a project that keeps versions for longer, the token comes to read those from before a file was moved in.
- **Cause:** Inheriting a version changes its keeper, by which `endedInScope` knows that the project was split off.
- **Fix:** a split is dated, and counts as a crossing for all that is below it. So does a dissolution, which had the same fault. See [409](../409-an-arrival-is-later-than-what-it-brings.md).
- **Test:** `TestX3619...`.
- **Still open:** [X3760](X3760-a-past-that-0.3.0-moved-is-judged-by-its-dates.md).
