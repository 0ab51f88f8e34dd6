# The kernel's checks of permissions, as the default

A user can read a FIFO that they may only write (D9), and connect to a closed socket (D10). The kernel does both with no request, so only its own checks can refuse them.

The first attempt made `--default-permissions` the default on a shared mount with an administrator's credential. With it:

- Both attacks fail. The short tests of `test/posix` and `test/differential`, and the tests of stale answers, pass. The one exception expects a directory of mode 711 to be watchable.
- A `stat` of a path of four names took 301, 485 and 210 µs, against 262, 246 and 259. The runs alternated, on a busy machine.
- `TestAWarmCacheSeesEveryChange` and `TestAMountLearnsWhichNamesAreFreeInALargeDirectory` fail: about one question for each path goes to a server, for good. At a centre that would be a round trip.
  The kernel asks for the attributes of each directory that it searches. The root's are the likely miss, but that was not confirmed.

A centre's credential needs another answer in any case, since the kernel does not know its users' grid groups ([22](022-permissions-in-the-mount.md)).
For sockets, a separate node for whoever lacks the right would do (reasoned). It would not for a FIFO, whose writer needs the real one.

## The second attempt, which is on

The guess about the miss was half wrong. It was the root's attributes, but no server was asked: a watch answered, and the metric counted that as a miss.

The real cost was elsewhere. A directory's times rest on its entries, so each path through a directory would end any hold on it, and commit the files that wait under that.
So unless the caller is in a stat, or cannot be seen, the mount answers the kernel from a look-up of `.`, which rests on the inode alone. `/proc` decides only whether the times are exact.

Where the kernel checks, the mount's guards for special files, closed directories and `fs.protected_*` stand aside. They cannot be deleted while centres need them.
There, the separate node has been built (D10), and a FIFO's writer can still read it (X3392).

The median `stat` of a path of four names took 92, 109, 91 and 174 µs, against 77, 59, 58 and 53 before. The runs alternated, on a busy machine. The kernel also judges `fchmod` by the owner that it last saw (X3395).
