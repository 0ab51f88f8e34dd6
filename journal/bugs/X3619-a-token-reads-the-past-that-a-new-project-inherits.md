# X3619. A token reads the past that a new project inherits

- **Found by:** a review of what [A31](A31-a-token-read-the-past-from-outside-its-scope.md) left.
- **Shows:** If a token's folder is made a project that keeps versions for longer, the token comes to read those from before a file was moved in.
- **Cause:** Inheriting a version changes its keeper, by which `endedInScope` knows that the project was split off.
- **Open.** No fix has been tried. One that might do: keep the time of the split, and compare with that.
- **Test:** `TestX3619...`, which is expected to fail.
