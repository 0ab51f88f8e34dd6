# X146. The Go client's close refuses scattered writes that it had taken (open)

- **Showed:** 30,000 writes all over a file of 1.5 million extents succeeded, and `Close` gave `EFBIG`. The file stayed as it was.
- **Cause:** The save must be atomic, and the primary rewrites only 10 MiB of pages in one.
- **Not fixed:** The client does not know how many extents a file has, so K4's bound of 3,000 writes would refuse them in every file.
- **Test:** `TestX146APrivateHandleTakesNoMoreScatteredWritesThanItCanSave`, marked.
