# 521. The sequencer fetches ahead

**Problem.** The sequencer was full at 65,000 saves a second. Its profile was flat, and [mostly waits for memory](466-moulds.md): a turn touches some 60 lines that another core has just written, each found through the one before.

## Options

| | |
|---|---|
| Give each difference its own few numbers, so that a turn touches one block | Planned in [465](465-small-saves-where-the-time-goes.md). Every rule with a difference must change, and the request, the keys and the tables' slots would still be cold. Not built |
| A second path that keeps counters decoded | Rejected in 466 |
| Read the next job's memory, as a way to fetch it | A race with its run ahead, and a load that misses holds up all behind it. Not built |
| **The run ahead lists its lines, and the sequencer prefetches them a job early** | Chosen. No rule depends on the list, so a wrong one costs only time |

The fair queue says which three jobs follow in the lane. The sequencer fetches the third's pointer to its list, the second's list, and the first's lines. Go has no prefetch, so that is two loops of assembly, for amd64 only.
A list takes 900 bytes, and only a change that is worth running ahead has one.

The targets were in Go's maps, which cannot say where an entry will be. They are now in a table of 256 parts that grow by themselves. A table of fixed size, like that of recent writes, was rejected by arithmetic:
with an echo that is a second old, one save in 25 would wait a round trip for nothing.

## What it gained

The table and the lists were timed only together. `BenchmarkASave/held`, on four cores of a busy machine, twice in turn: 7.8 and 7.2 µs in the sequencer before, and 5.3 and 6.0 after. Beside it, 20.3 and 19.7 became 20.3 and 24.1.

| the sequencer's µs, likewise | before | after |
|---|--:|--:|
| in a project with quotas, a trash, versions and a snapshot, under a centre's credential | 7.5, 8.4 | 6.4, 5.5 |
| ... with inline contents | 10.1, 10.3 | 8.1, 7.7 |
| shared directories | 7.6, 6.7 | 5.5, 5.3 |

**A real primary gained far less.** This is `BenchmarkThePrimary` as in 465, three times in turn on 32 cores. The later build was being profiled, and had the round's other changes too.

| | saves a second | sequencer, µs | primary, µs | three followers, µs |
|---|--:|--:|--:|--:|
| before | 58,300; 62,900; 64,800 | 16.8, 15.7, 15.3 | 106, 102, 101 | 67, 63, 63 |
| after | 68,100; 68,400; 64,600 | 14.4, 14.3, 15.1 | 102, 102, 105 | 62, 63, 64 |
| goal | 80,000 | 5 | 80 | 80 |

**The wrong guess** was that the gap between the two benchmarks was all in those lines, so that a real turn would fall to 9 µs. In the real profile nearly every part still takes over twice as long as it does alone, those that were fetched too.
Why was not found. Cores that share a processor's threads, and writes to lines that other cores have read, would both do that.

## What stands in the way

At 102 µs a save, 8 cores are full at 78,000 a second whatever the sequencer does, and 6.9 were at work. So both must fall.

| µs a save, from one profile of about 320,000 | |
|---|--:|
| the rules, run ahead; of which reading keys | 48; under 14 |
| the sequencer: settling, the leases and targets, the record | 13: 4.8, 3.5, 1.5 |
| receiving; of which decoding | 11; 6 |
| applying; compacting | 8; 5 |
| writing to sockets | 3.5 |

Halving the decoding would gain 3 µs, so it was left. The sockets matter only with hundreds of clients, and no run on separate machines was made.
The heap is now sampled every 8 MiB, since the usual samples were 2 to 3% of two profiles. That was not timed.
