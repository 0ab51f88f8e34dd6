# 451. The tool for the main job

## The problem

Nothing in the project could say where a whole job's time went. `bench rank` logged one mount's saves, and `bench sum` gave their rate and percentiles, but no limit, no machines' shares and no tail.
A pair of Python scripts had done that once, for 672658a4 on 41 machines. They had no tests, ran only as root with fixed paths, and could not save real files or run on one machine.

And every published figure had been taken as root, on a link that relays streams or on one with tuned TCP, with no pause between saves. [452](452-what-users-meet.md) has what that hid.

## What was chosen

| question | choice | the other way, and why not |
|---|---|---|
| how files are saved and checked | `bench.Rank`, which gained real trees, pauses and shared directories | A second load would have been a second checker to trust. |
| how ranks start together | They leave their names in a folder of the grid, and start 2 s after the last. | A time on the command line, as `bench rank --at` has, must be guessed for each phase, and fails on a slow machine. |
| how a reader learns what was saved | The saver's log goes through the grid. The table compares the reader's count with the saver's own. | Without that comparison, a grid that lost the end of the log would pass. |
| when the site dies | One worker holds a file back, a third of the way through, until the kill is done. | After a fixed time, a fast machine has finished and a slow one has not begun. |
| who saves | A process for each mount, which gives up root. | Threads with their own `fsuid` would share one process, and the mount looks at its callers' processes. |
| what a tree is compared with | A private copy, byte by byte. | The original may be edited meanwhile, or be closed to the ordinary user. |
| real TCP | Network namespaces, and TUN devices with segmentation offload, joined by a delay line. | The kernel here has no netem. Teaching the lab's link slow start would measure the model, and not Linux. |

The devices pass bursts of up to 64 KiB, so the delay line does not pay for each packet of 1,500 bytes. That is why it has no loss: dropping a burst is not dropping a packet.

## Wrong guesses

- The limit of a read was first one round trip for each file in turn. The first run had a p50 of 0.5 ms, since a mount fetches a directory's next files ahead. It is now one trip in all.
- The held file was first number `files / 3`. With four files and two workers, that killed the site at 0.0 s, before anything had been confirmed. It is now the first that starts after a third have ended.

## What it cannot say

- The kernel counts an interrupt against the process that it lands on, so a tunnel's time and the interrupts' overlap. *Sending* is the greater, which is a bound from below.
- The stages of a save cover the whole phase, and not only the time up to the 90%. A read has only two: its `open`, and the rest.
- A limit leaves out processors, so it is far too low on one machine.
