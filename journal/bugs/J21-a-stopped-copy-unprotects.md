# J21. A `cp -r` that stopped left a read-only directory writable

- **Found by** independent testing of the commands.
- **Showed.** Mode 555 became 755, and stayed so after a second run.
- **Cause.** The old mode was kept only in memory, and put back only by a run that finished.
- **Fix.** It is put back at a stop too. The change that makes it writable also sets its set-user-ID and sticky bits, by which the next run knows it. A note in an attribute was tried first, but a copy could be killed before it wrote that. Refusing such a directory, as `cp` does, would keep a copy from being run again over its own work.
- **Test.** `TestJ21...` in `internal/access/treecopy`.
- **Cost.** A directory that others may write and its owner may not, or that has one of those bits, is left as it is, as by `cp`.
