# 62. Request deadlines: a change that was given up must not arrive later

*2027-01-04.*

A check failed once in CI: a file existed that had been removed. Its client had been cut off with a create on its way, and was
told `EIO` after 7 s. Another client then removed the name. When the cut healed, the create arrived, and the primary ran it.

Closing a connection does not take back what was written to it: the kernel goes on resending, and the lab's link does likewise.
The primary ends a silent connection only after 20 s. So for 13 s a save that had failed could still overwrite a later save that
another client had been told was safe. A test that aims at this lost 31 confirmed saves of 32.

Several hours of audits had not shown it. The judges allow a call with an unknown outcome to take effect at any later time, as
linearizability does. A person does not: they see the failure, and save again from another machine. We had believed that hanging up was
enough, and that the *low-water mark* covered the rest. The low-water mark fences only the same client's earlier changes, and only once it sends another.

The options were reasoned, and only the last was built:

- *Reset the connection instead of closing it.* That empties one kernel's buffer, but not a proxy's, nor a paused server's.
- *Have the primary drop silent clients in under 5 s.* It would ping every client all the time, and a server that wakes from a pause finds their bytes waiting.
- *A deadline in each change.* It needs clocks that agree. And a change that waits its turn at a busy primary would be refused, though its client still waits.
- **Echo the primary's own clock.** Every batch of replies carries a *stamp*, and every batch of requests the latest stamp that came while
  that server was taking changes. The sequencer begins a stream's change only within 4 s of its echo. A client with changes in flight
  renews the echo each second, and gives them up no sooner than 5 s after the stamp that it last echoed.

It assumes what leases do, that clocks tick at nearly the same rate. A change that is refused for an old echo has done nothing, so a client that
still wants it sends it again. A client that is killed stops echoing, so its changes are fenced 4 s later. A change that had been numbered
may still commit after its failure is reported, but it is then ordered before any that starts later.

**What it broke at first.** An echo ages while its batch is on the way, and batches were 1 MiB. Copying 64 small files up a slow path took, in single runs:

| Mbit/s | before the echo | with it | and with batches of 128 KiB |
|--:|--:|--:|--:|
| 3 | 10 s | 19 s | 10 s |
| 1.5 | 20 s | not done in 60 s | 20 s |

At 0.5 Mbit/s a like copy failed both before and after.

**That table overstates the cure.** An echo also ages in the socket's queue. One refusal ends the stream, and the new stream waits
behind the old one's bytes until the client gives up. A review saved 48 files of 60 KiB at once over 1.5 Mbit/s, twice for each row:

| | saves that failed | time |
|---|--:|--:|
| with the echo's check off | 0 | 19 s |
| with it, and batches of 128 KiB | 44 and 30 | |
| and with parking | 0 | 26 s |

So a change that arrives with an echo over 3 s old is now *parked*, with all that follow it on its stream, until a fresh echo
comes. A client that gives up hangs up, so its changes never get one. Parked changes stay charged to their stream's budget, and are
passed on when that is spent. The sequencer's check is as it was, so parking cannot let a straggler through.

**A forced promotion could arrive late too.** `twinfs promote` failed against a server that hung, and the order stayed in its socket. The other
site came back, confirmed two-site saves, and died. The server woke, had heard of nobody, and forced itself in, which dropped those saves.
Now a server obeys only within 3 s of giving its status on the same stream. The command asks for that just before, and waits for no person in between.

**What is not covered.** A caller may stop waiting by itself, with a context or a fatal signal; its client still has that change in flight.
(It is now withdrawn: see [K3](bugs/K3-a-change-outlives-its-caller.md).)
A client that is killed or closed, or whose change has gone unanswered for 10 minutes, does not wait out its echo: that change can begin for 4 s more.
