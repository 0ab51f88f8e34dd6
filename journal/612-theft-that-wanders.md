# 612. Theft that wanders

*2027-01-10.*

**Problem.** [On 41 machines](505-where-the-time-goes-in-mid-round.md), [the rules for a starved primary](458-starved-servers.md) met real theft. An idle primary handed over for nothing, and a starved one stayed for 30 s.

## What the run's samples show

Each of the four hosts lost from under 0.1 to over 0.6, in spells of 20 to 60 s, and at its own times. Entry 505 blamed the heir's idleness for its misleading reading. But that host also read 0.6 while it was idle: **its spell had not yet begun.**

So the rules were replayed on 620 s of each machine's stolen and busy time, once from each of the four servers. The replay has only theft, charges nothing for a hand-over, and takes a host's ratio to be the same whether it leads or not.

| the heir loses under | least time between hand-overs, s | only theft that is felt | the primary's mean loss at work | hand-overs |
|---|--:|---|--:|--:|
| never hand over | | | 0.28 | 0 |
| a third, for 5 s: as it was | 600 | no | 0.26 | 1 |
| likewise | 600 | yes | 0.21 | 1 |
| likewise | 60 | yes | 0.20 | 1 or 2 |
| 60%, for 5 s | 60 | yes | 0.28 | 3 to 5 |
| likewise, but never back to one that has handed over | 0 | yes | 0.31 | 3 |
| **a third for 5 s, or 60% for 10 s** | **120** | **yes** | **0.22** | 2 or 3 |
| likewise | 60 | yes | 0.29 | 4 or 5 |

**No rule gains much from such theft,** and eager ones chase spells that are about to end. This is one trace, so 0.20 and 0.22 cannot be told apart. The rule is for starvation that lasts.
On the gauges of the run's two faults, the old rule replays as 28 and 28 s, where 30 and 32 were seen. The chosen one gives **15 and 10 s.** It was picked on that same data, and has not run on real hosts.

## Chosen

- **A primary counts only the theft that it feels.** Stolen time is divided by at least two processors' worth, or a quarter of a small machine. The idle primary's 0.40 then reads 0.10. Stops and other programs count at any load.
- **Heirs are still judged by the plain ratio.** Flooring theirs too was the first idea. One that lost 0.48 would then have read 0.12, for being idle.
- A lesser contrast will do if it lasts twice as long, and a grid may hand over every two minutes.

## Hand-overs by chance

A grid's nodes shared two cores for 170 s: idle, flat out, beside one busy loop and beside four. Whenever the primary read over 0.35, the others read about as much or more, since its own work counts against them.
The exception was a restarted follower, whose gauge climbs from zero. It read under 60% of the primary's for about 5 s, so a rolling restart might have added up to a hand-over. A server now says nothing for its first eight seconds.

The same search found that a server's own load could read as starvation ([X4800](bugs/X4800-a-servers-own-load-reads-as-starvation.md)). A primary that filled its one core read 0.45, and now reads 0.02.
