# X1097. A flagged read undid a rename that both sites had confirmed

- **Found by** a tester of the core. It broke PR27.
- **Showed:** a returning site got a file, which was then renamed over another. One of its stores restarted or lost its disk, and the site was cut off. It showed the file from before the rename.
- **Cause:** a change is noted only if the site lacks the file. But a file that had arrived counted as missed again once its copy was lost or in doubt.
- **Fix:** a copy that is only in doubt does not make a file missed. Before a site that has all of a file loses a copy, it is added to those of the last save (`file.noteReached`).
- **Tried first:** adding it as the last copy arrived, which left [X1161](X1161-a-file-that-lacked-nothing.md).
- **Cost:** if that copy is then lost and the site is cut off, the read fails, where it gave an older generation.
- **Test:** `TestX1097...` in `meta/namespace`.
