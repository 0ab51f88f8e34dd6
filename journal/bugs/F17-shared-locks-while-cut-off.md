# F17. SQLite and HDF5 files could not be read at a cut-off site

- **Found by** the review of 0f0cbb5.
- **Showed:** `cat` worked, but `sqlite3 -readonly` and `h5py.File(path, "r")` failed.
- **Cause:** They take a shared lock first, which is a change.
- **Fix:** While answers are flagged, a descriptor that only reads gets a stand-in on its own mount (`files/standin.go`), unless the site knows of a lock against it. The descriptor is flagged. A stand-in keeps no writer out, so once the file changes its reads give `EIO` until it unlocks.
- **Test:** `TestF17ProgramsThatLockCanReadAtACutOffSite`.
- **Cost:** A shared lock at a cut-off site excludes nobody, so it is no guard for other files. Pages that the kernel shares between descriptors can be refilled through another.
