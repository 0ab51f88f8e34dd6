# 385. A ballast that is lent, and never dropped

A node used to remove its ballast when its disk had no room left. But whatever has filled a disk usually goes on writing, and took that room within 100 ms (X3002, X3048).

| option | outcome |
|---|---|
| Keep the reserve as files that are renamed and overwritten | Reasoned only. Pebble's files must end where their data does, so each would give its rest back to the file system anyway. |
| Open the database read-only | Reasoned only. It serves old reads, but votes on nothing and deletes nothing. |
| **Shorten the ballast by what a failed write lacks, and repeat the write** | Chosen. One wrapper serves Pebble, the journal, the membership and a store's index. A removal grows it again. |

The other program can still win the microseconds between those two calls, and so drain the ballast slowly. A server's own writes use it up too. So there is a second rule: a site that is out,
and whose servers say that their disks are full, is no outage. Saves get `ENOSPC`, as they did just before, until there is room or an operator orders `mode single-site`. Changes of names go on, at one site.

Compactions get none of the ballast, since one can be of any size. So deleting frees metadata only while some of the reserve is left.

**A wrong guess.** For X3041 we first built only the compaction of deleted keys. After 45 s it had freed nothing, and we blamed Pebble's choice of compactions. A count of the deleted keys showed that the files were in the safety net.
