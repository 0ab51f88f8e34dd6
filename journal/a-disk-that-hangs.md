# Telling a disk that hangs from disks that are busy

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
