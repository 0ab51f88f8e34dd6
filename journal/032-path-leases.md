# 32. Leases on paths

*2027-01-04. Superseded by [entry 84](084-cache-leases.md).*

## The problem
The kernel may cache nothing, so every step of every path was a request to a server. Opening and reading a
small file at the far site took five requests and 2.5 to 3.0 ms, against a goal of 1.5 ms, and real paths are
deeper than the benchmark's three steps. Most of each request is threads waking one another.

## Options
| option | outcome |
|---|---|
| Fewer threads (`GOMAXPROCS` 8, 4, 2) | Measured. No faster for one reader, and reads under load fell from 15,000 a second to 10,000, 6,900 and 4,200. A wrong guess. |
| Collect garbage less often (`GOGC=800`) | Measured. About 12% more saves and reads in two runs of three, and less in the third. Kept, as 96 MiB of room whatever the heap. |
| Answer from memory, and have the last request of the walk check the earlier steps | Reasoned. The mount cannot tell which step is the last. `mkdir` of a directory that another mount has removed would get `EEXIST` from the kernel, with no request to check it. |
| Short leases that nobody recalls; the rename's reply waits them out | Reasoned. Another client can save under the new name during that wait, and a holder would then open the old file after that close. |
| **Leases that are recalled before the record is acknowledged** | Chosen. |

Nothing is committed without every in-sync server, so a server can honour the leases that it gave by not
acknowledging a record. The replication core knows nothing of them: it is handed a journal whose records
count as synced a little later. Leases are only on steps to directories, which seldom change, so a save
never waits for a recall.

Separately, a thread whose last file was opened for reading has its next one opened by the look-up.

Together they left two requests, and 1.5 to 1.8 ms (three runs each, alternating).

## What it costs
A mount that hangs while it holds a lease stalls all commits for up to 250 ms, if someone changes that very
directory. That mount then gets no leases for 30 s, as does any that takes over 20 ms to answer a recall.
The kernel still asks the mount about every step, since it would otherwise skip the check of the next user's
rights.

**Later.** The same leases let a mount answer for absent names in a directory that it made
([entry 37](037-asynchronous-creates.md)). So one kind of save does wait for a recall: the first that makes a
name there from another client.
