# X4070. A rollback is refused if the name may have been a colleague's

- **Found by:** a review of the fix of [X3940](X3940-a-colleagues-deletion-stops-a-rollback.md).
- **Shows:** the parent withholds a name that ended before the directory got its own. The rollback is refused, and changes nothing.
- **Cause:** if the withheld name is the same, the rollback would have to put that file back, and must refuse.
- **Open.** To refuse only then would confirm a guess at the name, which is [X3629](KJ28-a-guess-at-a-deleted-name.md) again. To go on in both cases would roll back the wrong directory after a swap, and exit 0.
- **Test:** `TestX4070...`, which is expected to fail.
