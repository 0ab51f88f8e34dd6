# 478. Lanes

*2027-01-10.* An upload used one connection on each hop. At 1,500 bytes and 0.01% loss, CUBIC gives that about 30 MB/s, and a process may not be allowed BBR. [Journal 475](475-bytes-at-the-networks-speed.md) has the figures; its *locked* rows are mostly the lanes' doing.

Only the last of these designs was built.

| design | |
|---|---|
| Stripe one byte stream beneath TLS | It would serve the journal too. But one processor still decrypts it, and lanes would join before they are authenticated |
| Parts with offsets, written as they come | It needs a tree hash, and so a new pedigree, and a rule against a part that comes twice. It is the way past one goroutine at a store |
| **The upload's own stream names each part's lane** | The store takes parts in order as before. No byte has an offset, so none can come twice. What waits lies in the transport, within the same window |

A part takes the first lane that is free, so a slow lane gets fewer. A read takes the lane with the fewest others.

- **Lanes are earned,** one for each 2 MiB that moves within a second, up to eight, or three on a local network. So a narrow path keeps one flow, and a client that saves small files opens none. They last a minute.
- **A lane that fails ends the attempt,** as a broken connection always did. For ten seconds that store is then sent to on one connection.
- **An attempt has its own ticket, and no lane to itself.** So a second attempt at the same blob can run beside a late one, at any store. Nothing starts one yet.
- **A store passes on only a part's bytes.** The first draft passed on the whole message, so a client could have set the field that names a lane, and given the second store another order.
- **A part is paid for once it is taken.** The transport charged a message until the next was asked for, which on an idle lane could be hours.

**What is weak.** Reads at 1,500 bytes with CUBIC gained little: 112, 114 and 299 MB/s, against 80, 97 and 284. Probably the slowest lane holds up a window of 16 MiB; that was not measured.
A store may have seven more connections from each busy client, where it had two. That was not tried with thousands of them.

**The first window.** A lone upload's was 2 MiB and doubled. It is now an eighth of its share, or 16 MiB. What a client sends before the store has spoken stays at 2 MiB: a thousand that began together would otherwise overrun their centre's limit.
