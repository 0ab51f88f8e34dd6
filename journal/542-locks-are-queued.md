# 542. Locks are queued at the primary

*2027-01-10.*

**Problem.** A waiter only asked again. Each lock and unlock is a commit, so a dozen polling readers left a writer no gap, and a crowd's longest wait was many times its mean.

| option | verdict |
|---|---|
| hold new shared locks back for a moment after a writer is refused | It does nothing for a crowd of writers. Not built |
| a queue in the journal | It would outlast a failover, but needs a new format, and a way to end a dead waiter's place. Not built |
| **a queue in the primary's memory** | Chosen. It only delays requests, so losing it is harmless |

- The primary keeps a blocking request for up to 200 ms, and runs it in the record of the unlock that lets it in. So a turn costs no trip beyond the holder's own.
- It then refuses the request, and keeps the place for 500 ms. So an interrupted caller waits briefly, a dead one drops out, and clients need nothing new for an older primary.
- Strict order would make deadlocks that Linux does not have: a holder of a shared lock may be waiting for a child that wants one too. So a waiter that one lock has kept out for a second bars nobody, until that lock goes.
  Readers that overlap and each hold for over a second can therefore still starve a writer, as on a local disk.
- An owner's unlock refuses that owner's kept request. Otherwise the lock could be granted after its client had forgotten it.

**Measured** as in [540](540-tools-wait-only-for-their-commits.md).

| | before | after | goal |
|---|--:|--:|--:|
| PyTorch's `FileStore`, 16 ranks on three mounts, two runs after | 75 s | 5.0; 3.4 s | 5 s |
| 48 processes append under one `flock`: longest wait | 9.1 s | 1.9 s | 3 s |
| ... turns a second; requests for locks in each | 24; 21 | 28; 8 | |

**What it costs.** A blocking reader waits behind a writer. A mount that freezes or is cut off while its request is kept can be given the lock, and then holds it for 30 s. That window was one trip, and is now up to 200 ms.

**Later.** A kept request is [no longer granted](650-three-promises-restored.md), so that window is one trip again.
