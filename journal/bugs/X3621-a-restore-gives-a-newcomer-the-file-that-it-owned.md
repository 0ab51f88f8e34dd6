# X3621. A restore gives a newcomer the file that it owned

- **Found by:** a review of what [366](../366-what-a-restore-may-reveal.md) left.
- **Shows:** `snapshot restore` gives a file back to its owner, with what others wrote in it while the project was closed to that owner.
- **Cause:** Closing a file to newcomers narrows its mode, which does not bind its owner.
- **Open.** No fix has been tried. One that might do: give such a file to the project's owner, or leave it out. That needs the groups that its owner had.
- **Test:** `TestX3621...`, which is expected to fail.
