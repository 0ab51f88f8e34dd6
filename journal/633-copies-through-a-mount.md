# 633. Copies through a mount

*2027-01-10.* [Copies within the grid](534-copies-within-the-grid.md) left two gaps.

**`twinfs cp` between a mount's paths** fetched every byte and sent it back. A first draft called `copy_file_range`, and changed nothing: the command goes through the mount's agent, and not the kernel.
Now each reading of the agent's has a random number, and an upload of the same user's can name it. An upload's stream has no answers before its end, so the command asks the *reading* how much was copied.
That answer passes the reading's checks for stale and rewritten files. If it is nothing, the command copies by hand as before, and so it does with an older mount, which gives no number.
At a centre, on real packets and four busy cores, 512 MiB took 5.2 and 4.0 s before, and now 1.4 and 1.3. A tree of 40 files of up to 12 MB took 2.5 s, and now 1.1. The copies were compared, and Ctrl-C ended one within 20 ms.

**The simulated kernel has `copy_file_range`.** Mounts copy the streamed files with it, mixed with plain writes and over bytes of their own. Seeds 1 to 8 pass, and three of them find the planted `copy-lands-at-the-start`.
Where Linux would copy by itself, the simulated caller does. The agent's way is not simulated.
