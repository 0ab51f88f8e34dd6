# 43. One account cannot exhaust a server

*2027-01-04.*

## The problem

Every limit was for one stream or one message, and a user may have a thousand streams. We
attacked a running grid with a valid user's credential (`test/attack`), on one busy machine,
once each:

| attack | before | after |
|---|---|---|
| one 16 MiB batch of empty requests: the primary's peak memory | 47 MiB → 816 MiB | 49 MiB → 84 MiB |
| 40 saves of 65,000 edits each: another user's slowest create | 1,423 ms | 109 ms |
| opening and closing sessions; listing 262,144 held files | no limit | refused |
| reading a store after a revocation | still worked a minute later | refused at the next heartbeat |

## Time: a fair queue

The sequencer's queue has a lane for each account, and serves the lane that has had least. A
job's cost is measured, not guessed: its time, and 10 ns for each byte that it journals.

A cap on each account's queued jobs would have been simpler, but 64 costly jobs are still
seconds, and a rate limit would slow an honest user on an idle grid (reasoned, not measured).
Administrators and the server's own work share one lane, so they keep their order. Reads
are cheap and run side by side, so for them a cap on the number in progress is enough.

## Memory: count the frames

gRPC buffers 8 MiB for each stream whether or not it is read, and has no limit on the sum.
Smaller windows would slow every upload across the link, and few enough streams to be safe
would be too few for a job on a thousand machines. Counting a connection's bytes fails as
well: what a cancelled stream drops is never seen again, so the count drifts.

So `transport` follows the HTTP/2 frame headers, and charges each frame to its call until
the handler asks for the next message or the call ends. That also deals with a client that
ignores a store's upload credits. A message's parts are counted before it is decoded, and
charged too. Administrators and nodes skip all of this.

## Other things that the attack found

- A user could forge a line in the audit log, by sending "remove user" under the id of an
  earlier change. Nothing was removed, but the remembered success was recorded.
- The witness could set the clock by which grants expire.
- A centre could escape its penalty for a slow recall by opening a new stream.
- Commits waited for the lock under which the open files that a keep-alive lists are noted.

We found no request that makes the rules panic, and no change too large to replicate. Either
would stop the whole grid, so each now fails just that request.

## Measured against another user

[The benchmark](170-benchmarks-up-to-0.2.0.md#one-user-against-another) ran eleven loads once each. Ten kept the other user's p99 within twice its quiet
value, and large attributes gave 2.18. The guess was that one person's 32 MB of journal a second is too much, so half of that was tried, in turn
with the whole, three times each. The worst ratios were 1.48, 1.16 and 1.13 at 32 MB/s, and 1.10, 1.10 and 1.29 at 16. The first run's host had been
busy, and these runs' was not. The ranges overlap, and half the rate would slow honest work, so it stays. The thinnest margin is now that of
30,000 open files on the same mount, at 1.93.

Of 2 GiB that a user with a quota of 256 MiB uploaded and never committed, each site kept 768 MiB; of as much in held generations, 772 MiB.
