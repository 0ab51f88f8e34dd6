# X1097. A flagged read undid a rename that both sites had confirmed

- **Found by** a tester of the core. It broke PR27.
- **Showed:** a returning site got a file, which was then renamed over another. One of its stores restarted or lost its disk, and the site was cut off. It showed the file from before the rename.
- **Cause:** a change is noted only if the site lacks the file. But a file that had arrived counted as missed again once its copy was lost or in doubt.
- **Fix:** the site is added to those of the file's last save when the last of it arrives (`file.noteArrival`).
- **Cost:** if that copy is then lost and the site is cut off, the read fails, where it gave an older generation.
- **Test:** `TestX1097...` in `meta/namespace`.
