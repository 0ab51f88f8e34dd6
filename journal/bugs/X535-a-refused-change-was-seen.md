# X535. A flagged read could show a change that was then refused

**Showed.** The lease holder's site is cut off just as it journals a conditional PUT, and flagged reads there give its bytes. The other site takes over and changes the file.
The cut heals, the writer's retry reaches the new primary, and it gets 412, which says that nothing changed. That holds of the grid's history, but readers have had the bytes.

**Cause.** Flagged answers include the journal's uncommitted end, which may have been confirmed. A client passed on the refusal of a retry, though its first attempt may be in such an end.

**Fix.** The outcome is reported as unknown if an attempt went unanswered, the epoch has changed since, and meanwhile the client's own reads had stopped waiting for a current server (`metaclient/doubt.go`).
A refusal that only calls for another try, as for want of a copy, is still tried again, and the doubt is carried to the last answer.

**Cost.** After an outage of over 4 s, a change that was in flight and is truly refused gives `EIO` or 504, and not `EEXIST`, `ENOENT` or 412.

**Left.** A writer that sees only a quick failover: [X860](X860-refused-here-and-seen-there.md).

**Tests.** `TestX535...` in `metaclient`.

**Found by** a tester of the core.
