# 520. A mount on many cores

**Problem.** On 32 cores the lab stopped at 10,000 small saves a second, with a third of the machine idle. A job at 8,000 had a p99 of 150 to 300 ms in its first quarter of a second.

One mount alone, with 256 callers and the grid's data in memory, showed why:

| its processors | 2 | 4 | 12 |
|---|--:|--:|--:|
| saves a second | 3,254 | 3,914 | 4,078 |
| cores at work | 1.9 | 2.8 | 3.4 |

The kernel's queue was never empty. In a trace of one second, goroutines waited over 6 s for locks: 2.6 for the dispatcher's, 1.9 for the table of open files, 1.3 for the leases' and 0.5 to read a request.
Each is held for microseconds. But Go puts a waiter to sleep almost at once, and wakes it on the processor of the goroutine that unlocked. That one goes on answering the kernel, so the waiter must be stolen by another thread.

The slow start followed from it. A mount began on one processor, and took a third of a second to find that it needed more. It then had so little to spare that its backlog lasted.

## What was built

- Those locks, and five like them, are a `wait.Latch`, which tries for some 30 µs before it sleeps.
- Whether a primary takes saves is read with no lock. Each open and each write asks.
- The callers of a batch of replies are woken once the dispatcher's lock is free.
- A mount that finds 32 requests in a row takes its processors at once.
- It keeps 1,021 callers' files in `/proc` open, for 251.

These were timed only together, and the first trial lacked the third and half of the second. In that, one mount made 5,900 and 8,100 saves a second.

## Not built

| | |
|---|---|
| Let the kernel keep a directory's attributes for a tick | It would spare five of a save's thirteen requests. But an `fstat` of the directory could then be out of date, for [no bounded time](092-kernel-caches.md), and the check of `..` needs those requests |
| Read `/proc` once for all of a call's requests | 16% of the mount. Nothing says that two requests are of one call |
| Touch the heap before the first job | First touches were 19% of a new mount's first seconds on a virtual machine. But a mount pays that once in its life |
| Timers that are 20 µs late, for 200 | p50 was 16.3 ms, for 7% more of the processors. No run beside it was as calm, so nothing was shown |

[Entry 524](524-small-saves-the-table.md) has the runs before and after, and a cost under a light load in shared directories.
