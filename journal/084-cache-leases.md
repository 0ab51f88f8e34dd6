# 84. Callbacks under a cache lease

*2027-01-05.*

**Problem.** A mount at a centre read 18 files a second, and the same 18 the second time, since it asked a server for every step of
every path. What it did keep rested on guesses: an answer held for 5 ms for one thread, a look-up that foresaw an open. Its
[leases on paths](032-path-leases.md) were honoured by holding back the journal, so one slow client stalled every save in the grid.

**Design.** AFS's callbacks, with Yin, Alvisi, Dahlin and Lin's volume lease as the bound on a silent client. The primary alone grants
(`meta/leases`); any server answers. These were the choices within that.

| question | options | chosen, and why |
|---|---|---|
| What does the client keep? | rows of the database, to run the rules itself; or answers | Answers, for the caller who got them. Rows would show a user what they may not read, and would need a second copy of the rules for rights. The price is one copy for each user of a shared mount. |
| Who says what an answer rests on? | the client, from the attributes; or the server | The server, in the reply, under a seal. Without the seal anyone could watch, and delay, any directory by its number. |
| Who says what a change touches? | each rule; or the keys that it wrote | The keys. A new rule cannot forget. It costs one more decoding of each inode that is overwritten. |
| A client's own changes | it empties its cache itself; or it is recalled like anyone | It is recalled. Emptying needs an exact guess of what the change touches, and a wrong guess is a wrong answer. It still releases what it expects to touch, ahead of the change, but now a wrong guess costs only a round trip. |
| Users and groups | one subject for all accounts; or one for each record | One for each, from the keys that were read to resolve the caller. Otherwise adding one of 40,000 users would empty every cache. |
| The channel | a stream of its own; or fields of the existing batches | The existing stream. A release then comes before the change that it is for, and a renewal after every earlier recall, with no numbering. Nothing but memory stops that stream from being read. |
| A hand-over | stop renewing a term before; or ask for the leases back | Ask. It takes a round trip, and only a silent client costs the term. It also serves the hand-overs that nobody plans, as when a disk hangs. |
| After a failover | revalidate by a stamp on each directory; or start again | Start again. One listing for each directory refills the cache, and contents are kept anyway. Stamps would save bytes, not round trips. |

**What is changing is not cached.** A fixed second of quiet would have made a job's results slow to read for a second after it ends. So
a subject settles after 100 ms, and after 2 s once a change has really needed a recall. A job that saves every second then pays for one.

**Measured.** 10,000 clients with 1,000 directories each are 20 million callbacks, and take 1.3 GiB (`BenchmarkTenThousandMounts`).
With answers cached but not contents, `reread` at a centre went from 18 files a second to 92, each read still waiting for a store. A cached
`stat` took 250 µs, nearly all of it the kernel's requests for the steps of the path.

**Checked.** `TestACacheNeverGivesAnOldAnswer` joins the real rules, table and caches with late queues, frozen clients and hand-overs, and
compares every hit with what the rules say at that moment. Eleven bugs were planted, one at a time:

| bug | first seed to fail |
|---|---|
| an answer relies on a callback that is newer than it; a subdirectory's times come from its parent's listing | 0; 0 |
| one user gets another's answer | 1 |
| a change waits only half the lease | 10 |
| hard links are ignored; a change touches the subject of the new state, not the old | 12; 12 |
| a grant ignores changes since the read; the client's lease runs too long | 14; 14 |
| a client whose lease has lapsed is not told | 57 |
| the primary hands over at once | 132 |
| the look-up of a file with several names does not rest on its directory | none |

The last was no bug: taking any name from a file writes its inode. That dependency was removed.

**Wrong guess.** The test first changed something six times a second, and then hardly anything was ever cached: 2,900 hits in 360,000 steps.
It now counts its hits, and fails if there are too few to show anything.

## A hundred mounts, and ten thousand

Measured at 837a0e0 by `twinfs-test figures recalls crowd`, three times each on an otherwise idle machine of 32 cores. [The figures](170-benchmarks-up-to-0.2.0.md#what-caches-cost).

**Replacing a file that 100 mounts have cached misses its four round trips:** it takes 4.4 by rename, and 5.4 in place. The last of 100 mounts must answer a recall
before the change is even numbered, and either way there are two commits. With 10 mounts, on a busy machine, one trial took about as long, so the cost is the steps and not the
number of holders. We did not trace them.

**A frozen holder meets its goal.** It delayed the first writer by 0.82 s, which is the rest of its lease, and the next not at all. The p99 of other saves on the same
mount did not rise.

**10,000 clients with 1,000 directories each miss theirs, badly.** They ran as four processes beside the grid. In all three runs the grid failed over 6 or 7 times in
45 s, the caches never filled, and no failover could then be timed. The machine's load average reached 84 to 101. The server that was primary at the end used 3.6 to 4.2 cores and 2.0 to 2.5 GiB in the two runs that had
one, and had no callbacks when they were counted.

**The cause was one lock.** The goroutine that sends the primary's heartbeats also ticks the table of callbacks, under the table's lock. Dumps of the goroutines, with
2,000 clients, showed it waiting behind 500 to 1,500 streams, each of which wanted 2,000 callbacks. So the write lease ran out, and the failover made every client
ask again. We had first blamed the shared processors.

| option | with 2,000 clients that come, fill their caches and go, on 7 busy cores |
|---|---|
| as it was | a failover in each of three runs |
| requests for callbacks queue on a second lock, so that one at a time waits for the table | the caches filled, but there was a failover as the clients left and gave their callbacks back (one run) |
| surrenders queue there too (chosen) | no failover in three runs |
| tick the table from another goroutine | not built. It would save the heartbeat, but changes and renewals would still wait behind the crowd |

With 10,000 clients on 16 processors and the grid on the other 16, run in turn: 7, 8 and 8 failovers in 45 s before (1f6fb31), and none after (4ec2b65).

**The goal is still missed.** After about a minute the primary had 14 to 16 of the 20 million callbacks, and used 4.7 to 5.3 cores and 2.9 to 3.2 GiB. All 32 processors
were busy. Two fifths of the primary's time went on listing the same directory: clients that are waiting for callbacks seem to ask again each time that they use it.
So the steady state was not seen. The trial of a failover then ended with an error in all three runs, within about 20 s. Its text was not kept. [The cause was found later](127-a-crowd-and-the-lease.md).

Smaller crowds, once each on a busy machine, filled their caches in 2 to 3 s. With 250 clients the primary used 0.24 cores, and a failover took 2.0 s; with 1,000, 0.45 cores
and 2.5 s; with none, 0.09 and 1.8 s. At that slope 10,000 would need about 3 cores even with full caches, and a crowd does slow a failover. Starting again after a failover,
chosen above, repeats all that filling. Revalidating by a stamp on each directory would spare the listings, and is the next thing to try.
