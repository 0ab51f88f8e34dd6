# KJ67. Saves queued behind a crowd's leases

- **Found by:** a review of the journal, in [311](../311-a-crowd-on-separate-machines.md).
- **Showed:** after a failover under 10,000 clients, as few as two saves were made a second.
- **Cause:** thousands of streams queued for the lock of the table of leases, and the sequencer among them.
- **Fix:** that entry's patch. Streams come to the lock one at a time, and a crowd's listings get half of the processors. It has not been run at that size again.
- **Test:** `TestKJ67...` in `meta`, which tests the gate alone.
- **Left:** [X3556](X3556-a-failover-under-a-great-crowd.md).
