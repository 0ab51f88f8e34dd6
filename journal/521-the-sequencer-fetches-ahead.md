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
