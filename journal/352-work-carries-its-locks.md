# Work carries the locks that it was done under

The primary already refuses a change whose lock epoch has ended. The client then sends it again in the next epoch, unless a check stops it, so that other jobs on the mount go on.
J1 and J5 were changes that lacked the check, or had lost it when the holder let go.

A dirty set now has its own list of locks, which only grows. A creation and a truncation by path have their caller's. None is sent once one of those has expired.
Naming each lock in the request was not needed: a session loses all its locks at once, so the epoch says the same, with no change of protocol.

## A restart (J3)

| option | verdict |
|---|---|
| Do not stop while locks are held | A killed mount stops anyway |
| Refuse whoever has any descriptor of a dead mount | Needs no notes, but stops jobs that never had a lock. The kernel does not show a FUSE lock in `fdinfo` |
| Note each lock file in a local directory | Chosen |

The first two were only reasoned. A dead mount's device keeps its number while any descriptor of it is open, so a device and an inode name the lock file exactly.
A note goes once no process has that file open. A mount that cannot see its callers' descriptors finds none, and stops nobody.
