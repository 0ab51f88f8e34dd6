# 274. Shared directories: a watch of names

*2027-01-08.*

**Problem.** The kernel keeps a directory locked while it looks up a name that is to be created. Where another mount is at work there is no hold and no [watch](224-watches.md),
so that look-up went to a server, and a centre's mount made one file a round trip however many programs it had.

Entry 224 lists the options. Only one was sound, and it is built here: **a watch that several share, and whose recall carries the name.**

- A creation asks for it, and the primary grants it on admission. The client then lists the directory, as a holder does, and keeps hashes of the names.
- Before another client's change gives a name, the primary sends its hash to the watchers. The change waits for their answers, or their leases, as for any recall.
- A change to the directory itself, or one whose names cannot be told from the request, recalls the whole watch. Nobody else gets a hold meanwhile.
- It answers only "that name is free". Every other question goes to a server.

| question | chosen, and why |
|---|---|
| Tell the watchers during the commit, and spare the wait? | No. A third client can see the name at a far server before the primary knows of the commit. |
| Who asks? | A mount with no near server, once eight of its creations in a row have overlapped. A watch spares its holder one trip and costs everybody else one, so it pays only where programs queue for the lock. |
| When does it end? | At the first name that comes after 250 ms with no creation, or while the holder's renewals take over 100 ms. So it needs no timer, and a slow path sets nobody's pace for long. |
| Where is there none? | In another's sticky directory, where a modified client could slow everyone for good. Beyond 16 watchers, or 131,072 names at the start. Where changes are written behind. |

**Measured** by itself, on four cores of a busy machine: 64 writers of 4 KiB at a centre, while another mount makes a file each second.

| files a second | own directory | shared | share |
|---|--:|--:|--:|
| before | 1,577 | 111 | 7% |
| after, two runs | 1,893; 2,070 | 880; 915 | 46%; 44% |

The ceiling is 50%, since a file in a shared directory still takes [two commits](082-creating-outside-the-lock.md).

**What it costs.** While a mount watches, other clients' creations in that directory take one more trip, and the primary runs their rules twice. Saves there queue behind them. A watcher that dies holds them up for a second, once.

**How it is checked.** Entry 224's random test also runs with these watches. It found four of six planted flaws. The two that it missed, a new watcher that is not told of waiting names and a lapsed one that is dropped untold, have tests of their own.
The whole-grid simulation has a centre fill a directory beside other clients, and `name-given-unannounced` plants a flaw for it.

**A wrong guess.** The rule that a hold needs a client that is alone seemed to keep holds away from watchers. But a watcher's creations may all be failing, or still on their way.
