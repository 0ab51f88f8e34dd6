# X1722. A new primary changed projects without waiting for the last one's holders

- **Cause:** after a failover, only the recall of a directory waited for holders to find the new primary. A change of projects that had been waiting for a slow holder was sent again, arrived before
  that holder's word, and was made. An answered rename that now crossed projects would be refused, and all later changes lost with it.
- **Fix:** every subject that drains waits so.
- **Cost:** no project is made or dissolved in an epoch's first 1.5 s.
- **Test:** `TestX1722...` in `internal/meta/leases`.
