# 623. What a real tree waits for

**Problem.** [Go's source](505-where-the-time-goes-in-mid-round.md) took 16 times its limit with every machine idle, and a file spent 87 of its 140 ms outside the save.

**It waits for `mkdir`, and that is not cured.** A directory is safe at both sites when `mkdir` returns, and the kernel keeps its parent locked until then. So a mount makes siblings one commit after another, however many workers it has.
The table's limit counts only files, and the tree has 1,324 directories.

## Measured

Four mounts at a centre, with 16 workers each, saved Go's `src/cmd` on four cores. Every request to a server was logged. A commit took 18 to 20 ms.

| rank | directories | took, s | with a `mkdir` in flight, s | all its `mkdir`s in turn, s |
|---|--:|--:|--:|--:|
| the two fastest | 75; 106 | 4.2 and 5.1 | 1.4; 1.8 | 1.6; 2.2 |
| the two slowest | 256; 262 | 6.5 and 6.8 | 4.0; 4.1 | 5.1; 4.9 |

A model gives each `mkdir` and each save one commit, and has 16 workers take the files in order. For the 24 ranks of the whole tree:

| commits in turn | the middle rank | the last |
|---|--:|--:|
| files alone, as the table counts | 30 | 30 |
| a file waits for its directory, and that for its parent | 46 | 69 |
| and a directory's first files are created before they are saved, having no hold | 59 | 90 |
| and `mkdir` keeps its parent locked | 71 | 137 |

A commit took 31.6 ms on the 41 machines, for 14 in the limit. So the model gives 4.3 s of the 7.0, and no design that commits each `mkdir` could take under 1.0. The rest is probably look-ups and `stat`s that ask a server.

## Options

| | |
|---|---|
| Answer a `stat` of a changing directory from its watch | There are two or three for each new directory, at 15 ms. A build that answered them all at once, and so wrongly, took 7.2 and 8.2 s against 8.9 and 7.0. **That was the wrong guess** |
| Give the hold with the `mkdir` | The model gains a tenth. But a directory that one rank makes for the others would cost them a recall, and one whose mode is set next would lose the hold. Not built |
| Commit `mkdir` during [a second walk](541-outside-the-kernels-locks.md) | The model gains a third. But second walks were taken out, since other calls can overtake them. Here another thread could even enter the directory before the kernel is told that it is absent. Not built |
| `--write-behind` | In one run, a lone mount's 600 files in 65 directories then waited for little but their closes. In another, `mkdir`s that lost a race took 60 ms each, which was not traced. With four mounts that share the tree's top it took 6.6 s, against 7.3 |

In that last case the mounts recall one another's delegations, and the directories above then get no callbacks. With two mounts, one of them sent 3,272 look-ups for 600 files, and 2,662 of those were of three such directories.
Curing that is the next thing to try, as it needs no new promise.
