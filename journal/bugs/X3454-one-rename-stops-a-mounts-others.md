# X3454. One rename that waits for a copy stops a mount's other moves

- **Found by:** independent testing of the core.
- **Class:** hang.
- **Promise:** the changelog: a save that waits for a copy does not stop others (Y34).
- **Showed:** in a catch-up, a job wrote a line to a single-site log and renamed it into another directory. Moving an empty file in another tree then took 23 s, until the log had crossed.
  Listing the log's directory, or making a file there, waited as long. Without the rename only `ls -l` there does.
- **Cause:** `saveBeforeRename` waits for the save, and so for the whole copy, while the kernel holds both directories' locks and the mount's one lock for renames between directories.
- **Fix:** in part. After 6 s the mount answers `ESTALE`, and waits in the first look-up of the kernel's second try, which holds no lock.
  Where the kernel checks permissions, it waits in the stat that comes before that. Elsewhere it is open for a rename by two bare names, as by `renameat`: the kernel asks nothing before it takes the locks. To rename first would publish a file without its end.
- **Test:** `TestX3454ARenameThatWaitsForACopyLetsOthersPass`. `test/finds/X3454-one-rename-stops-a-mounts-others.py` shows what is left.
- **Cost:** such a rename has no further try, should another machine change its path meanwhile.
