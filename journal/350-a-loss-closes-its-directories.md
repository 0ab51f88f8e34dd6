# A loss closes its directories

A lost change was reported once to its user, whose programs are many. J33 and J34 showed a job destroying its only copy after a lost `mv`.

| option | verdict |
|---|---|
| Tell the process that made the change | `mv` has exited, and nothing says which later processes are the same job |
| Refuse all of the user's changes until any `fsync` | Another job's `fsync` clears it, and meanwhile that job's bytes are dropped |
| Close only the names that were touched | `touch done` or `rm -r input` is still built on the loss |
| Close the directories, and all below them | Chosen. A lost rename of a directory puts its whole tree at risk |

The others were reasoned, and not built.

Only an `fsync` of a directory opens what is within it. An `fsync` of a file there fails, and opens nothing, since a logger's would come first.
One check in `Keeper.Change` covers every change, background saves and commands too. It finds an inode's place from the mount's nodes,
so the mount's socket adds the way that a command came by (X3192).

The one `EIO` elsewhere stays. A job that removes its input after a lost result has nothing else to stop it.
