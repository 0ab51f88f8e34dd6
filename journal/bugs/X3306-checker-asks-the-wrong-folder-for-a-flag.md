# X3306. The checker missed a flag, by asking about the wrong folder

- **Found by** the whole-grid simulation, on seed 179950164430366 at fe83fa55.
- **Showed:** a centre's look-up passed a gate that had been shut, and seemed not to be flagged.
- **Cause:** the mount lost its current servers and regained them within the call's 1.5 s. It keeps such a flag for a question about the file or its directory, as the manual says. The checker asked only about its top folder.
- **Fix:** after a slow look-up through a gate, it asks about that directory too. In the seed's replay the answer was then flagged.
- **Test:** none but that replay.
- **Its kin:** on seed 179951339802715 at 44d4b8ac, a centre's `rmdir` gave `ENOENT` after 7 s, and the question about the top folder used its flag up. Creations, removals and opens now ask about their directories too. Renames and probes do not.
