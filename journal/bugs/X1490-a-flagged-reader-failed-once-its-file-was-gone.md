# X1490. A flagged reader got EIO once a current server did not have its file

- **Found by** the audit, twice in one run. It broke PR8, and came with [X1324](X1324-an-open-file-kept-a-save-that-was-cut.md)'s fix.
- **Showed:** the lease holder was cut off as a small file was put, and a mount at its site opened that file, flagged. It was never committed. After the heal, or in the next cut, reads gave `EIO`.
  On real processes, 24 of 24 such readers failed; none did before X1324's fix, and none with this one. Files that were committed, and then replaced at the other site, were kept and read in all three.
- **Cause:** a flagged base is asked for again once a server is current, and the read failed if that server did not have the file.
- **Fix:** the reader then goes on with its base, still flagged (`outlastsFile`). Not if the client has the file open for writing, or has been shown a later state of it: those reads still fail.
- **Cost:** one request for each read of such a file. Bytes that are on the stores can be read only while their copies last.
- **Test:** `TestX1490...` in `files`.
