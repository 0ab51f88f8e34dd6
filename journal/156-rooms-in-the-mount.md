# 156. Rooms in the mount

*2027-01-08.*

**Problem.** One type had 136 methods in 30 files. Tests without a grid ran a tenth of the mount. The simulation skipped `shrink.go`, which turned itself off there. Each handler asked whether its node was of the past.

**Chosen.** Handlers only translate, and call a `vfs`. `nodes` and `pagecache` do no I/O, and `caller` alone reads `/proc`, behind two interfaces that the simulation implements too.
The methods of `call` moved to the types that own their state. A finder's view became a third `vfs`, so no handler asks who its caller is either.

| | before | after |
|---|--:|--:|
| methods of `call`; of `fileSystem`; of the largest type | 136; 79; 136 | 29; 17; 43 |
| statements that run with no FUSE and no process of a grid | 10% | 76% |
| lines, without tests | 8,549 | about 8,950 |

**What missed.** The mount did not shrink. Three packages' interfaces and their comments cost more than the handlers' repetition saved.
Most of the 76% comes from transcripts that run the real servers as goroutines, which take a second or two to start. Those of `nodes` and `pagecache` need nothing, and take milliseconds.
No transcript has a cut, so the rules for flagged answers (`stalepath.go`, `unread.go`) are still tested on grids.

| option (reasoned) | why not |
|---|---|
| Transcripts through the simulation's kernel | It takes no locks, so it needs the changed runtime, whose first build takes minutes. |
| A fake router and engine | They would be a second client, and agree with the first only by care. |
| `live` and `past` as packages | Both need most of `call`, which would all have to be exported. |
| A clock for `shrink` and `resize` | They wait for the kernel, and decide nothing. What they decide by time is in `pagecache.Starvation`. |
