# 12. Keeping a client's changes in order through a failover

*2027-01-04.*

A client pipelines changes that depend on one another (make a directory, then a
file in it), and a failover can strike between any two. Three things could
reorder them. All of this is reasoned, and held by the scripted tests in
`internal/client/metaclient`; none of it was measured.

**A straggler on an old stream.** A paused primary wakes and reads what was sent
long ago. A change's id and its session's *low-water mark* (the oldest change that the
client still waits for) keep it from running, but only if the low-water mark has passed
it. If a caller could abandon change 5 while 4 is pending, change 6 would carry
low-water mark 4, and 5 could land after 6. We considered holding 6 back until 4 ends,
which stalls everything behind one Ctrl-C. Instead a change that has been sent is
never taken out of the queue by its caller: it is sent again, in order, until it
has an outcome. The router gives changes up only from the oldest on.

**A refusal in mid-pipeline.** A server refuses 5, becomes writable, and accepts
6. The client cannot undo that. We considered a round number on each request. It
is simpler for a server to refuse every later change on a stream that has refused
one; the client waits for those refusals, opens a new stream and sends them all
again. It costs a reconnect of some tens of milliseconds, only during failovers.

**Two streams at once.** Changes are on one stream only. Moving them ends it.

## EROFS or EIO

A change sent into a cut has an unknown outcome, which a program sees as `EIO`.
One that was never sent can be refused cleanly with `EROFS`. So a change waits
for a ping if the primary has been quiet for 250 ms. A busy client never pays for
that; an idle one pays one round trip on its first change. A window of 2 s, the
keep-alive period, would spare that round trip but give `EIO` to any change made
just after a cut.

A client that has no primary waits 7 s before it gives `EROFS`. They count from
when the primary was last heard, but from no more than 2 s before its loss was
noticed. Otherwise a client that had itself been suspended would wake and refuse
writes at once, with nothing wrong in the grid. The wait was 8 s at first. But a
primary that is cut off with its clients goes on saying that it is writable until
its lease ends, so those clients waited 9.6 s, too near the promised 10. Even 7 s
gave 8.6 s there, and on separate machines one call that was queued behind a lock
took 10.7 s. So when the primary itself says that it has stopped, the 2 s count
as gone already. That leaves a failover 5 s, and refuses after 6.6 s.
