# N5. A tree had no trash or versions while its project was dissolved

- **Found by** the review of 0f0cbb5.
- **Showed:** a file that was removed before the adoption reached it was gone for good.
- **Cause:** the dissolved project's trash was turned off at once, and files go by the project that they are still in.
- **Fix:** it takes the settings of the project around it. Its time is never shortened while it keeps anything, nor when the directory is made a project again.
- **Test:** `TestN5ATreeKeepsItsTrashWhileItsProjectIsDissolved`, `TestN5ADissolvedProjectLeavesNoTrashForItsSuccessor`.
- **Cost:** none.
