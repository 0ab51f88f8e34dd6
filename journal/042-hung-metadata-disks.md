# 42. Telling a disk that hangs from disks that are busy

*2027-01-04.*

A server whose disk hung, while its process answered, paused writes for 8 s. If that server was the primary the pause
was about twice as long, since its successor then waited for it too. The goal is 3 s. Yet heavy load on a disk that
several servers share must cause no failover.

- *A shorter limit.* A shared disk that freezes can catch one server just after the others have synced. Writers then
  wait, so nothing shows that the others are stuck too. Reasoned, not measured.
- *Empty records.* Chosen. When one server is 0.5 s late, the primary sends an empty record every 100 ms. If the others
  all sync those promptly, the late one is dropped at 1.6 s. If two are ever late together, the 8 s limit applies for
  the next 5 s.

A site's last server always gets 8 s, since dropping it would leave saves at one site. A late follower gets no new read
lease, since waiting that out would add 1.6 s. A primary that resigns says that its disk hangs, and its successor drops
it after 0.3 s: its clients may hold leases on directories for 0.25 s, and nobody waits for those once it is dropped.

With `strace` holding up a real server's syncs, a `mkdir` took 1.8 s for a follower, but at first 3.3 s for the
primary. The primary used to say that its disk hung only after those 0.3 s. By then it was blocked in writing the next
membership, and its silence was waited out as well. The others also gave it its turn to stand, which cost 0.5 s. The
simulation had missed both, as only journals stalled there. Now the primary reports its disk in the same message with
which it resigns. On an overloaded machine, five trials went from 3.8 to 4.5 s, to 1.9 to 2.7 s. No limit was
shortened, so busy disks are treated as before.

The simulation's tests of this are in `internal/testing/sim/guards_test.go`.

## Later: several disks that hang

In the whole-grid simulation, calls took over a minute while all of a site's disks hung. Five gaps were behind it or beside it.

| gap | cure |
|---|---|
| A server that is stuck in a read still answers pings, so a look-up stayed with it for its whole minute. | After a second it says that its disk hangs. Look-ups that wait there move to a server that is no older, or fail once the disk has hung for 15 s. At first each look-up had 15 s of its own, and a path of four took a minute. |
| With no disk left to commit on, the primary still offered to take changes, and they waited 10 minutes. | It stops offering after 3.5 s at a sole site, so `EROFS` comes within 10 s. Two sites get 16 s, since a drop takes 8, and four disks that stop together are more likely busy. |
| A change that hung in a read had numbered no record, so nothing showed the primary to be late. | The time that a record has been in the making counts too, if the probe blames the disk. |
| A primary never resigned if a disk at the other site hung with its own. | Any two servers that do better are enough. |
| After all disks had stood still for 8 s, the first to move dropped the others at once, and saves became single-site. | Their 8 s start afresh. |

Moving every slow look-up, whatever its server says, was not tried: it would double the work of servers that are only overloaded.
