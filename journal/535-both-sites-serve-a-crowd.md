# 535. Both sites serve a crowd

*2027-01-10.* Without relays, all who prefer one site read a blob from its one store there, while the other copy is idle and a centre is as near to that.

A store's answer to a ping says how many long reads it has in hand. While 32 or more are other clients', a client that is not on that store's own network sends each long read to whichever copy has fewer of its own.

Nobody can tell whether the other site's bytes cross the link on their way to a centre. So they still take permits, and such a read is *spare*: after 100 ms of waiting for those it is declined, and the client makes none for 2 s.
Without that, by arithmetic, 50 readers could each put half a window behind a link of 200 Mbit/s, and wait half a minute.

Six mounts at a centre read one file of 200 MiB, with 1 Gb/s to each site, on real packets. It took 9.7 s, and now 7.6, in one run of each. Both paths together would allow 5.0.
Probably the pacer, which begins at 32 MB/s, declines the first spare reads; that was not measured. A hot blob still gets no third copy.
