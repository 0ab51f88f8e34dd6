# X146. The Go client's close refused scattered writes that it had taken

- **Found by** a tester of the first fixes.
- **Showed:** 30,000 writes all over a file of 1.5 million extents succeeded, and `Close` gave `EFBIG`. The file stayed as it was.
- **Cause:** The save must be atomic, and the primary rewrites only 10 MiB of pages in one. K4's bound of 3,000 writes was not applied to such a handle.
- **Fix:** It is now, unless the handle knows that the file has at most 65,536 extents. The write beyond it is refused, so the program can `Sync` and go on with nothing dropped.
- **Tests:** `TestX146...` in `internal/client/files`.
- **Cost:** A file of more gets 3,000 scattered overwrites for each save, where it had 32,768. So did most others, until X462.
- **Left:** The handle judges by the generation that it has. If others split that into some 200,000 more extents before its save, the save is still refused whole, with `EFBIG`.
