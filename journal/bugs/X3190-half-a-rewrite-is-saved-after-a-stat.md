# X3190. Half of a rewrite is saved 2 s after another program's stat

- **Found by:** independent testing of the mounts, as part of X3065.
- **Class:** loss.
- **Showed:** a program paused half way through rewriting a file in place, and another ran `stat`. The mount was killed some seconds later, and the file was half old and half new.
- **Cause:** a `stat` dates unsaved work, and the primary keeps that time for only 5 s. So `date`, in `files/stat.go`, starts a save after 2 s.
- **Fix:** no stat saves bytes that overwrite others: not after 2 s, nor at once if there are over 8 MiB. The exception is a save that also has appends, while another machine writes the file, as the size needs it.
- **Test:** `TestX3190...`
- **Cost:** X3390, which loses nothing.
