# 409. An arrival is later than what it brings

[370](370-scopes-and-the-past.md) inferred when a tree came into a token's scope from stamps and former entries that were kept for other purposes. Each inference failed once: X3617, X3618 and X3619.
Only the last of these options was built.

| option | outcome |
|---|---|
| Count moves, and store the count in each version, former entry, deleted inode and snapshot | exact, but four new formats. Older records would still need the dates |
| Date the name itself no earlier than the past | `@TIME` would find a directory under neither name while the clock catches up |
| Record the arrival when it happens, later than any past that it can bring | chosen |

A file knows its newest version. For a directory, one key has the latest date of any past in the grid.
An arrival needs a key only if it differs from the name's stamp: after a restore to the same name, a change that was written behind, or a step of the clock.
A project's split or dissolution is dated in the same way, and no move before it counts as having been within the project.

The keys need no gate. Each says which stamp it corrects, so one that 0.3.0 has left behind is ignored.

The error is now on the safe side. If a clock was a day ahead, narrow tokens see none of that day's past in directories that are moved during it.
What 0.3.0 has already moved is still judged by its dates ([X3760](bugs/X3760-a-past-that-0.3.0-moved-is-judged-by-its-dates.md)).
