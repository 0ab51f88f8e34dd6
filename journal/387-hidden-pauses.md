# 387. A pause that a machine's clocks do not show

A server whose virtual machine was paused woke with the rest of its lease, and gave old answers unflagged (KL38).

| option | outcome |
|---|---|
| Ask a peer before each read | Reasoned only. It adds a round trip to every look-up. |
| Move the server's clock forward when a peer's leaps | Reasoned only. A queue that empties looks the same, and a voter's promise would then end early. |
| Wait for a renewal before each new stream | Reasoned only. Every command would take up to half a second longer. It is the fallback. |
| **Let the client's clock be the witness** | Chosen. |

Each batch carries its sender's steady clock. While that has gained under 40 ms on the server's since the stream's last check, the server has lost no time, and sends nothing.
Otherwise, and for a stream's first batch, and once a minute, it asks a peer for its clock. If that has not gained either, since the gossip that came before the lease, the lease is sound. If it has, or nobody answers, the batch waits until the lease is renewed or over.

**Tried** on real processes, with a clock patched to hide any stop of over 2 s. A follower was stopped, its site cut off, and a file saved again. Before, `twinfs cat --stale refuse` gave the old contents in 3 rounds of 3; now in none. No real virtual machine was paused.

**Not covered.**

- Two servers that are paused together vouch for each other, to a new client or one that was paused with them. A primary that wakes can renew the lease of a follower that is cut off with it.
- A client's cache. An answer that sends nothing has no other clock to go by, but for the host's through `ptp_kvm`. That was not built.

Since [X3631](bugs/X3631-servers-that-are-paused-together-vouch-for-each-other.md), a new client's check goes to the other site.
