# X232: a user who may not open a file can keep it in being

- **Found by** a tester of the first fixes.
- **Seen:** a modified client looked up another user's private file and reported it as open. Its owner deleted it, and it was never reclaimed.
- **Cause:** a hold is proved by the signature of a look-up, since opening a file tells the primary nothing. Checking the mode at each report would free the files of honest programs after a `chmod`.
- **Built, and dropped:** a weaker signature, good for a handle but not for a hold, for whoever cannot open the file. It needs no new field, so it would bind clients of 0.1.0 too. But a mount, of that release as of this, reports the signature of the last attributes that it saw (`Engine.Overlay`). An honest program opened a file, its owner made it private, a `stat` followed, and once it was deleted the program's reads gave `ESTALE`. Servers of 0.1.0 would also refuse the weaker signature.
- **Why not a new field:** a client of 0.1.0 sends nothing that only an open gives it, and a modified one can pose as that. Its report is then the same as the honest one above.
- **Fix:** a hold brings [a proof from a grant](../131-passes.md#proving-that-a-file-is-open). A look-up's signature counts only until protocol 5 is retired.
- **Tests:** `TestX232...` in `test/attack` and `namespace`.
