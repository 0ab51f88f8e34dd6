# The cost of a save

**Problem.** At 10,000 small files a second, p99 was 56 to 139 ms with each mount in its own directories, and the grid fell behind in shared ones.

**How we found where.** With the data folders in memory the grid was hardly quicker, and still saved only 11,000 a second, so the disk was not the first limit.
The slowest saves waited 15 to 50 ms for the sequencer. Turning the collector nearly off made that *worse*, which pointed at fresh memory. A profile of the
kernel put 38% of a mount's time, and 30% of a follower's, in waking threads and switching to them, and 7 to 9% in the sleeps of Go's monitor thread.

| change | why |
|---|---|
| Sockets and `/dev/fuse` are read and written without telling Go's scheduler (`base/nonblock`). | It takes any call for one that may block, and after 20 µs hands the processor to another thread. A write that wakes its reader takes that long on a virtual machine. |
| The overlay puts keys in order only when a scan needs them (`metadb/overlay.go`), and a record's keys are not sorted. | The two were 15% of the sequencer, and most keys are never scanned. |
| Every busy node's heap is on huge pages (`procs.PreferHugePages`). | Only a metadata server with a cache of 1 GiB had them. The sequencer mostly waits for memory. |
| Sleeps may end 200 µs late (`procs.RelaxTimers`). | The runtime sleeps for 3 and 20 µs at a time, and each timer is a call to the host. |

Single runs of 6 s at 10,000 a second in own directories, on a quiet machine of 32 virtual cores. Each row includes those above it.

| | p50, ms | p99 | µs a file: primary | followers | mounts |
|---|--:|--:|--:|--:|--:|
| before (three runs, of 4 and 12 s) | 20.5 to 27.8 | 65 to 139 | 408 to 459 | 377 to 406 | 671 to 701 |
| the first two changes | 17.7 | 56 | 389 | 339 | 512 |
| huge pages in metadata servers | 17.2 | 42 | 368 | 315 | 497 |
| ... and in all nodes | 17.2 | 33 | 383 | 323 | 504 |
| sleeps 500 µs late | 17.6 | 32 | 331 | 276 | 419 |
