# X3065. Another program's stat saves half of a rewrite

- **Found by:** independent testing of the mounts.
- **Class:** loss.
- **Promise:** a crash leaves the last save whole. Only `>` and growing files are excepted.
- **Showed:** a program had rewritten half of a file in place when another ran `stat`. The mount was killed, and the file was half old and half new.
- **Cause:** J6's fix made a `stat` save an overwrite at once. Also, 200 rounds of `pwrite` and `fstat` took 3.9 s, not 0.3 s, and left 20 more versions.
- **Fix:** that fix was undone, and [J6](J6-a-stat-backdates-a-save.md) later got another. The save that comes 2 s after a `stat`, as in 0.3.0, is X3190.
- **Test:** `TestX3065...`
