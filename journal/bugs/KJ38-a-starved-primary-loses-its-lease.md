# KJ38. A starved primary loses its lease under a crowd

- **Found by:** a review of the journal, in [127](../127-a-crowd-and-the-lease.md).
- **Reproduced,** and open as [X3556](X3556-a-failover-under-a-great-crowd.md).
