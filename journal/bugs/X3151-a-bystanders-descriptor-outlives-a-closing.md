# X3151. A bystander's descriptor outlives the closing of a directory

- **Found by:** the model of restores, and a review of what it excused.
- **Showed:** a private directory was opened, and another user opened a file there. Its owner's restore closed the directory and put the old secret into that file, where the other read it.
- **Cause:** `site.unsealed` asks only whether the caller was kept out.
- **Fix:** as for X3150, with the counts of the directories on the way.
- **Test:** `TestX3151...`, and the model, which no longer excuses it.
