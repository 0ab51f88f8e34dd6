# X3065. Another program's stat saves half of a rewrite

- **Found by:** independent testing of the mounts.
- **Class:** loss.
- **Promise:** PR10: a crash leaves the last save whole. Only `>` and growing files are excepted.
- **Showed:** a program had rewritten half of a file in place when another ran `stat`. The mount was killed, and the file was half old and half new.
- **Cause:** since 236c32c8 a `stat` saves an overwrite at once. 0.3.0 does so after 2 s, if the writer has paused. So 200 rounds of `pwrite` and `fstat` now take 3.9 s, not 0.3 s, and leave 20 more versions.
- **Fix:** open. Show the saved times to a `stat` of an unsaved overwrite, or state the exception.
- **Test:** `test/finds/X3065-a-stat-saves-half-of-a-rewrite.py`.
