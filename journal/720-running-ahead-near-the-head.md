# 720. Running ahead near the head of the queue, and renames

## A long queue

**Problem.** Every change was run ahead as it arrived, and a run is thrown away at 250 ms. So a queue that long made each change dearer, and stayed long ([X4930](bugs/X4930-a-long-queue-wastes-every-run-ahead.md)).

| option | |
|---|---|
| Let runs grow older | A change keeps the time of its run, so files would be dated earlier. Not built |
| Run ahead in the order of arrival, with a bound on the results that wait | The queue is fair, and not in that order. One person's flood, or a lane that rests, would use up the bound. Not built |
| Move the next thousand jobs to a plain queue | A flood would delay another person by a thousand jobs, where it now does by one. Not built |
| **Each lane has its share of a horizon** | Chosen. The fair queue says when a job comes near its lane's head. 1,024 are near in all, and at least two in each lane |

    go test ./test/saves -run '^$' -bench ThePrimary -benchtime 200000x -writers 32768 -clients 96

The builds ran in turn, with this change alone between them. Servers and clients shared four cores of a busy machine, so these rates are not a primary's best.

| | saves a second | runs repeated, % | the primary's µs for a save |
|---|---|---|---|
| 32,768 writers: before | 12,500; 17,200; 13,800; 13,400 | 62, 64, 66, 66 | 154, 116, 141, 146 |
| ... after | **20,100; 21,300; 22,200; 18,700** | 0.01 to 0.02 | 95, 89, 85, 100 |
| 3,072 writers, 24 clients: before | 27,800; 26,300; 24,000 | 0.02 to 0.05 | 64, 68, 73 |
| ... after | 22,900; 28,100; 23,500 | 0.02 to 0.06 | 77, 62, 75 |

The short queue's median is a tenth lower, but so much is noise here. The followers, which did not change, took 38 to 46 µs before and 39 to 48 after, and the primary took 1.58 to 1.69 times that before and 1.59 to 1.64 after.
An earlier pair of runs with 12,288 writers showed no difference either: 24,900 and 25,300.

**Left.** With several thousand *people* in the queue at once, each with a job or two, all their jobs are near, and the waste can return. That was not measured.

## Renames

With nine reads in ten, renames were a quarter of [the sequencer's profile](680-where-the-time-goes-in-0.5.0.md), and were never run ahead. Their rules were already pure, so it is one more kind in a list.
A move of a directory, or a rename that takes a link's name, still has only its turn. Absences, freezes and readings go by the time of such a move, and nobody has shown that an earlier time is safe for them.

`BenchmarkAFilesLife` has the changes of `twinfs-test bench meta`. It ran three times in turn, on the same cores.

| the sequencer's µs | create | rename | remove | all three |
|---|---|---|---|---|
| before | 6.1, 5.5, 7.4 | 23.7, 20.5, 27.5 | 6.7, 6.0, 7.4 | 37, 32, 42 |
| after | 5.7, 6.4, 6.6 | **5.6, 6.4, 7.3** | 5.9, 7.1, 7.6 | 17, 20, 22 |

99.7% of the renames' runs stood. So this mix costs the sequencer half of what it did. That benchmark has no network, and the rate of a whole grid was not measured with it.
