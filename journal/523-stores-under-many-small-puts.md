# 523. Stores under many small puts

**Problem.** On 41 machines a small file cost its two stores 410 to 480 µs, and the goal is 150. [Bundles](201-bundles.md) share the work of one client's puts, but there each of 24 clients brought a store only a put or two at a time.

`BenchmarkTheStores` makes that load, with no commits. A profile at 1,500 puts a second for each store:

| share of a store's time | |
|---|--:|
| syncing; writing the pack; its index | 18%; 7%; 6% |
| writing to sockets; reading them | 17%; 12% |
| Go's scheduler | 12% |
| grants; SHA-256 | 4%; 3% |

## What was built

- **Frames are a millisecond apart** while the log takes over 1,500 jobs a second. The replies and receipts then leave together too. A lone writer cannot come near that rate.
- **Second hops gather** for a millisecond once eight are unanswered, as a client's puts already did.

    go test ./test/saves -run '^$' -bench TheStores -benchtime 14000x -rate 3500 -up --stores=1

Those ran in turn, on four cores of a busy machine whose disk others were using.

| µs for a file's two copies | neither | frames | second hops | both |
|---|--:|--:|--:|--:|
| p50 of 11 to 14 ms | 386, 415 | 329, 418 | 388, 417 | 351, 342 |
| the disk was slower: p50 of 15 to 26 ms | 276, 334, 307 | | | 257, 309, 292 |

**So both together gain 5 to 15%, and the goal is missed.** Neither gained clearly by itself. A slow disk makes groups anyway, which is why the second row is cheaper.
The tails followed the shared disk, from 18 to 286 ms, and say nothing. By arithmetic a save by a busy store waits up to 2 ms longer. At 50 puts a second p50 was 11.4 ms before, and 11.2 after.

**The wrong guess** was that syncs and wake-ups were most of the cost, so that it would halve.

## What stands in the way

A put from a client that has no other is a message in and a message out, and each is a system call and a waking. No store can share those. Longer gaps would share the rest further, but three trips leave no room for them.
Inline saves cost the stores 100 to 130 µs, since the primary sends them in bulk.
