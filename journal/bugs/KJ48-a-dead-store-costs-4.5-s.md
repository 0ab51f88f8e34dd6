# KJ48. A store that dies in long work costs 4.5 s

- **Found by:** a review of the journal, in X2172 and [89](../089-audit-of-disks-and-limits.md).
- **Run:** `TestX2172...`, whose case "long work would be redone" shows the 4.5 s.
- **No change.** It is a pause with no error, and the promise for a store's death names no time. A shorter wait would keep a long upload to stalling stores from ever ending.
- **Not run:** the 5.2 s after a restart with rot, which stays unexplained.
