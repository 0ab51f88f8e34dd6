# J32. A restore turned write-behind back on

- **Found by:** independent testing of write-behind.
- **Showed:** a directory lost its `off`, and a rename there was then lost in a cut.
- **Cause:** a restore dropped any choice that the snapshot lacked.
- **Fix:** it leaves a directory's choice alone. One that it makes again is strict if the old one, or the one that it displaces, is.
- **Test:** `TestJ32...`.
