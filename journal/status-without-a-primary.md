# `twinfs status` asks every metadata server

**Problem.** Status is needed most when there is no primary to ask. The choices below were reasoned, not measured.

- Asking through the usual routing would wait out a failover and then fail.
- Waiting for all four answers would make every status slow for as long as one server is dead.
- Stopping at the primary's answer cannot tell a dead site from a cut link, and those need different remedies.

So all four are asked at once. Once a serving primary has answered, the
others have 200 ms to speak for themselves. With no primary the wait is 1.5 s, the newest view is used, and the mode is
read-only whatever that view says: only a server under the lease can vouch for anything else.

The status's wording is a pure function of the answers, so each fault has a test that needs no grid.

**A wrong guess.** At first a primary that heard every voter ended the wait, and the membership's word was taken for who was
in sync. But a node can be wiped and started again faster than it is missed. For 40 to 400 ms the status then said that
all was up and safe, and a script that took the other site away on that word got `EIO` for all 300 files.

- Asking each server about itself, and having the primary doubt any that has not shown its journal again, closed that
  gap for the far site.
- A gap of 30 ms remained when the wiped site had held the lease: a small journal was copied back before the stores had
  told the new primary of their empty disks. So a primary now gives no status in its first 300 ms.
- A gap of 40 ms remained for a lone store, which `twinfs check` then hit. So a store is `unknown` from when its stream
  ends.
- Counting unheard stores as single-site files was rejected: it would raise a false alarm after every failover.

**Later.** Its sentences about saves and remedies were written by hand for each fault, and some were false. They are now [computed](status-from-the-rules.md).
