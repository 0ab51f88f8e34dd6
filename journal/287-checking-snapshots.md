# 287. Trying to lose or leak data through snapshots

A check of [240](240-snapshots.md) and [245](245-snapshots-through-every-way-in.md) found no loss. It found two leaks through restores, and four lesser bugs: X2270 to X2275.

## Three gaps that were closed

| gap | chosen | rejected, and why |
|---|---|---|
| a file that was moved out of a restored tree | the primary lists it, and the client copies it with the caller's rights | moving it back, which changes what lies outside the tree; a second name, through which edits would spread; giving a client's copy to the old owner, which lets anyone forge a member's file |
| a named snapshot recalled every delegation in the grid | a subject for each delegation, and one for each project | the project's alone: a holder takes callbacks only when it begins, perhaps elsewhere. Ending delegations one by one, as a diff does: a commit for each |
| a home, now a project, escaped a limit or a trash on `/home` | under a limit it stays part of that project. `trash on` and `versions on` reach the projects below that have a schedule and no limit. A later limit warns | limits that nest: every save would count against each project above it |

Beside two mounts that were writing behind in the project, six `snapshot create` commands took 0.10 to 0.14 s, and each had both mounts' last closed file.

## What held, on a lab grid

- With every store's and metadata server's disk full, a snapshot could be deleted, and its 600 MiB of copies were gone within a minute.
- After a forced promotion, a snapshot that the lost history had deleted was back with the right bytes, and one that it had taken was gone.
- A centre's root could not delete or unlock a locked snapshot, end a schedule, or make the project scratch.
- A removed user could at once neither open nor list in a snapshot. `stat` of a name just used still worked, as a mount remembers that for 5 s.
- Another site's mount saw a restore at once, through a descriptor that was already open too.

## Left

- Whoever can write can spend the allowance, and so stop new snapshots. Those already taken last their time, the newest stays, and the status says so.
- A project's owner cannot copy a moved file back into a member's directory. Restoring a tree that has both places needs no copy.
- A deleted file counts as kept only once it has been reclaimed, so the figure lags.
- Overwritten contents in more than 4,096 blobs or 16,384 extents are named and left, as with versions.
