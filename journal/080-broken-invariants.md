# 80. A broken invariant stops one server, or one request

*2027-01-05.*

A review counted 45 panics in four files of etcd's raft, and none in our protocols. A server with a wrong count or a misplaced record went on
as if it were right. Where the database did notice, the process exited. But asserting has a danger of its own. Four servers share one state and
one stream of records, and clients retry, so what stops one server is offered to the next. Everything here was reasoned, and tested with planted bugs.

**The rule: a process asserts only what it is itself responsible for,** and what a violation costs follows from whose state is broken.

| where | cost | why not more, or less |
|---|---|---|
| a transaction or a request | it fails, and its draft is dropped | the next primary has the same keys, and would be sent the same request |
| the replica, the voter, the database's memory, the journal | the server ends as in a crash, and its supervisor starts it from the disk | its memory cannot be trusted, and the guards against an old disk already make a restart safe |
| repair's planning, or an order to a store | that batch, file or order fails and is tried again later; a loop starts again after a second | the next primary would plan the same work from the same catalog. Repair keeps only timers and cursors, and a transaction checks each result |
| a store's index | the update is not committed, and the index is rebuilt | the data describes itself |
| a record from a peer | it is dropped, and the sender is told | it is input |

**Why a record cannot stop the followers.** A record is keys and values, and a follower runs no rule to apply it. It can be unfit in only two ways:
it does not parse, or it writes one of the database's own keys. A draft refuses such a key as it is written, so that transaction fails alone.
That leaves a record that is damaged in the primary's memory after it was numbered. Before, all three followers stopped on it. Now each checks a batch
before journaling any of it, and names the bad record in its next acknowledgement. The primary checks its own copy, and steps aside if that is bad. If its
journal has the bad form too, it finds that as it starts, sets its database aside, and fetches the state. If its copy is good, it sends it again.

Options that were not taken:

- *Exit, and leave it to systemd.* Nobody would be left to tell `status` why, and the lab has no systemd.
- *Have followers step aside on a bad record.* All three do so at once. The primary then has the newest journal, is elected again, and sends it again.
- *Set the database aside after any violation that recurs.* A bug that all four share would then set aside every copy of the namespace.

**Not covered.** A panic on a goroutine of its own, outside any transaction, request or step (in Pebble, say), still ends the process.
A record that is damaged and still parses is not noticed here. Only the comparison of checkpoints can find that.
