# X3760. A past that 0.3.0 moved is judged by its dates

- **Found by:** a review of the fixes of X3617 and X3619.
- **Shows:** as those, if 0.3.0 made the move with its clock set back, or passed the versions to the new project. It ends when they expire.
- **Cause:** 0.3.0 recorded neither. Its keys are the same as after a rename within a project that was always one.
- **Open.** To hide all such pasts would take, from every token for a whole home, the versions of each file that was renamed before the upgrade. That was not built.
- **Test:** `TestX3760...`, which is expected to fail.
