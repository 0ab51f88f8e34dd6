# X4291. A lost range misses a file that was handed over

- **Found by:** the fix of [X4220](X4220-a-lost-range-lets-its-holders-stores-through.md), as what that leaves.
- **Shows:** a running process opens a file, and passes it over a socket to one that is no descendant of it. That one maps it, loses its lock on a range of another file, and its stores are saved.
  A tester's script showed it too for an orphan whose mapping comes from a grandparent that still runs. By reading, it is so for any lock if the opener was another user and has ended: to count those would let one user's lost lock stop every other's daemons.
- **Cause:** since [X4122](X4122-a-lost-range-drops-anothers-stores.md), `mayCoverStores` takes a file's opener for a sign of who stores to it.
- **Tried:** letting a range cover all of its user's mapped files, as a whole file's lock does. This test then passes, and X4122's fails: any database's lost lock drops an unrelated program's stores.
- **Open.**
- **Test:** `TestX4291...` in `test/posix`, which is expected to fail.
