# J21. A `cp -r` that stopped left a read-only directory writable

- **Found by** independent testing of the commands.
- **Showed.** Mode 555 became 755, and stayed so after a second run.
- **Cause.** The old mode was kept only in memory, and put back only by a run that finished.
- **Fix.** It is put back at a stop too, and noted in an attribute for the next run. A copy that is killed between the change of mode and the note still leaves it. Refusing such a directory, as `cp` does, would keep a copy from being run again over its own work.
- **Test.** `TestJ21...` in `internal/access/treecopy`.
- **Cost.** Two more changes for each read-only directory that is copied into.
