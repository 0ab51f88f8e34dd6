# Machines with one core

On separate one-core machines a mount saved about 600 files a second, with a quarter of its processor idle. Closes took 30 ms, but
one open in ten took over half a second. We tried three guesses at the cause.

| guess | 8 mounts, files a second |
|---|--:|
| as it was, in one directory each | 3,200 |
| the directory's lock and the pacer: 16 directories each, pacing off | 4,400 to 4,800 |
| the load generator's one thread: give it alone four | 4,200 |
| the nodes' one thread: give every process four | 9,400 |

A goroutine that waits in the kernel, as a mount's readers always do, keeps one of Go's `GOMAXPROCS` places until the runtime
notices. With one place, replies from the network wait until then. So the binary now allows at least four, unless `GOMAXPROCS` is
set.

The last row is from a newer build, with pacing on. How much of the gain is the threads' was not measured apart.

**Later.** A mount's reader no longer waits in the kernel, and the number follows the load: see [fewer-wakings.md](fewer-wakings.md).
