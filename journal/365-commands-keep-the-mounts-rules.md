# 365. Commands keep the mount's rules

A command on a mount's path goes through the mount's socket, and not the kernel. So it missed what only the kernel's requests met: lost locks (J4), unsaved bytes (U3),
closed directories (X3192), read-only binds (U10) and mounts below the path (U12). Where it did use the kernel, it missed the stale flag (V8). The options were reasoned, and only the last was built.

| option | outcome |
|---|---|
| always use the kernel | rejected: it takes a directory's lock for each name, so `rm -r` would make one round trip at a time, and a file could not get its name and contents in one step |
| save a file before a command describes or reads it | rejected: a `twinfs find` would publish every half-written file that it passed |
| give the socket the kernel's checks, and leave the rest to the kernel | chosen |

The mount makes a `call` for the socket's peer, and runs the functions that the kernel's requests do. Unsaved bytes are shown, as to `stat` and `cat`, and not saved.
The command reads the whole table of mounts. A copy leaves a tree with a mount in it to the kernel, and there asks for `user.twinfs.stale` after each listing and each file.

`rm`, `du`, `find` and `sum` have no code for local files. They refuse such a tree, and `.twinfs-versions`, and say to use an ordinary program.

A read-only bind is checked by the command, since the mount cannot tell how it was reached. It stops mistakes, but not a program that speaks to the socket itself.
