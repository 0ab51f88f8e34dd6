# KJ50. A second passed between an election and serving

- **Found by:** a review of the journal, in [311](../311-a-crowd-on-separate-machines.md).
- **Run:** [419](../419-a-sluice-before-grpc.md)'s rig. With a tenth of a processor the gap was 0.5 s for ten clients, and 1.3 to 4.6 s for 990. With a quarter it was 0.85 s, and 0.45 s with the run queue kept short.
- **Cause,** in that rig: the drop, the stores' milestone and the first record are round trips in a row, and each waits behind the crowd. That it was so on separate machines is not shown.
- **Open** as part of [X3556](X3556-a-failover-under-a-great-crowd.md).
