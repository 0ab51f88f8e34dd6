# KJ41. Slow stores hold up a failover

It was reproduced, and is open as [X3825](X3825-slow-stores-hold-up-a-failover.md).
