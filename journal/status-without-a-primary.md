# `twinfs status` asks every metadata server

**Problem.** Status is needed most when there is no primary to ask. The choices below were reasoned, not measured.

- Asking through the usual routing would wait out a failover and then fail.
- Waiting for all four answers would make every status slow for as long as one server is dead.
- Stopping at the primary's answer cannot tell a dead site from a cut link, and those need different remedies.

So all four are asked at once. A serving primary that hears every voter ends the wait. One that does not leaves the
others 200 ms to speak for themselves. With no primary the wait is 1.5 s, the newest view is used, and the mode is
read-only whatever that view says: only a server under the lease can vouch for anything else.

The wording is a pure function of the answers, so each fault has a test that needs no grid.
