# 315. A schedule outlasts its allowance, and readers see snapshots

[287](287-checking-snapshots.md) left these gaps. The options were reasoned, not measured.

## A spent allowance

Any writer can spend it, and an owner's locks can keep it spent. That dropped no locked snapshot, and the status told of it, but no later work was in any snapshot (X2390).

| option | outcome |
|---|---|
| drop the oldest snapshot | rejected: a thief could have the good ones dropped |
| go on as usual | rejected: a schedule may keep 1,000 times the project |
| refuse writes | rejected: one member could stop the group's work for years |
| keep each new scheduled snapshot only until the next | chosen |

The last snapshot that was taken within the allowance stays too. Kept bytes are bounded by the allowance and three times the project, where it was once.
So a writer can still make *future* snapshots short-lived, until an administrator acts. Any bound on kept bytes allows that, unless it refuses writes or breaks locks.

## Tokens that only read

A scope covers all that is beneath its path, and a job that reads a frozen dataset should not need the right to modify it. So a scope to read a project's top now covers its snapshots.
A share link has that very scope, and must not show what its maker deleted. The gateway refused that already; the link's certificate now says what it is, so that the metadata servers go on refusing too.
A further bit in the scopes was rejected, since it would change a link's holder in the middle of an upgrade. A token for only a part of a project still sees none.

## Ten million files

`twinfs-test load` was patched to make its whole tree one project. On a lab grid in memory, with three busy cores, 1,000 files were overwritten, removed or made, across all 100 subtrees.
`twinfs snapshot diff` printed 1,000 lines in 0.22, 0.16 and 0.18 s, for the whole command. Taking the second snapshot took 0.11 s. A cold disk was not tried.

## Left

- A file that was moved out of a restored tree is copied. A blob belongs to one inode, and moving the file back would take it from where it is in use. Restoring a tree that has both places moves it back.
- A deleted file counts as kept only once it has been reclaimed.
- A limit that is set later on `/home` only warns of the homes that are projects. Limits that nest would tax every save.
