# SQLite's WAL mode is for one mount at a time

Two machines lost commits with no error (Z2). The manual warned of it.

Each SQLite process keeps a shared lock on byte 128 of `DATABASE-shm` while it has that file mapped. The primary now refuses that lock while another session has it.
It goes by the name too, since other programs may lock byte 128 of other files. The rule is the primary's, so it also keeps two mounts of 0.3.0 apart.

Refusal alone is not enough. The machine that was refused keeps the database and the log open, and gets the lock when the first leaves.
It would then read the pages that it had before, and could miss frames that the first has not yet closed. So the lock refreshes both files, and guards them as a lock file does:
an unlock saves them, and they are not saved once it is lost.

Making both machines work at once was only reasoned. SQLite reads the index's header under no lock, so no lock could say when to bring those pages up to date.
