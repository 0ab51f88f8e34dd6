# X3151. A bystander's descriptor outlives the closing of a directory

- **Found by:** the model of restores, and a review of what it excused.
- **Showed:** a private directory was opened, and another user opened a file there. Its owner's restore closed the directory and put the old secret into that file, where the other read it.
- **Cause:** `site.unsealed` asks only whether the caller was kept out.
- **Fix:** open. Asking that for everyone would copy each changed file below any private directory whose times had been set, and a project's owner could restore none of those. It needs the record that X3150 does.
- **Test:** `TestX3151...`, expected to fail. The model excuses just this case, in `excuseBystanders`. It used to forget all of a bystander's descriptors, anywhere.
