# Retiring a protocol

Release 0.2.0 spoke protocols 4 and 5, and each of its changes had its own way of living beside 0.1.0: a mark in the low bits of an expiry, a second
name for an action, a store that registered again in place of a milestone. Four bugs could not be fixed at all while a peer might be of 0.1.0 (X210, X232, X243, X1004).
Its successor speaks 5 and 6. All that 0.2.0 would misread now waits behind one gate (`internal/base/gate`), which `twinfs finish-upgrade` opens.

## Options

Only the last was built. The others were reasoned about.

| | why not |
|---|---|
| Stop the grid, and speak only 6 | the runbook promises rolling upgrades, and a stopped grid kills every running job |
| Each connection uses the newest protocol that both ends speak, and nothing else is kept | that settles messages, but not keys in the journal, nor a modified client that poses as an old one |
| Retire by itself, when all nodes are new | it takes away the way back at the moment when a bad release is most likely to show. Mounts cannot be counted, either |
| A key in the journal, and no more | the witness and the stores have no journal. A forced promotion, or a restore from an older backup, would lose the key while stores kept new formats |
| A field of the membership | the rules could not read it, and a restore makes a new membership |
| **A latch in each process, which spreads, and a key that follows it** | chosen |

The latch is kept in a node's `OWNER` file, as disk format 4, which 0.2.0 already refuses with "run the version that wrote it". Every message between voters carries the
sender's latch, and the receiver marks its disk before it looks at the message. Stores tell the primary theirs, so one store's disk brings the retirement back after
a restore. Clients are told only once the key is committed, so that the rules agree with what they then do.

A connection of protocol 5 fails at its next read or write. The first version closed it in the once-a-second check for replaced machines, which left a second in which a reply
of the new form could reach an old client.

## What it costs

- A grid's first primary syncs two small files while it holds the replica's lock, once.
- A primary that dies just after marking its own disk retires the protocol when it returns, though the command failed. A node that was put back on 0.2.0 meanwhile is then refused.
- The primary can judge only by its open connections. So a node that is down blocks the command, unless that is forced, and a mount that is cut off is not seen.
- Backups of this build have a new heading even in mid-upgrade, so 0.2.0 cannot restore them.

## A wrong guess

The plan was to delete the grants' lists of hidden ranges along with protocol 4. But they are protocol 5's, and a store of 0.2.0 has no other defence. Without them
[G6](bugs/G6-dead-bytes-can-be-read.md) would be open from the first upgraded server until the retirement, and for good on a grid whose operator follows 0.2.0's runbook,
which has no such step. So they stay, in three files named `protocol5.go`, and are not used once 5 is retired.

The test's first run was refused its retirement by a client that nobody had thought of: the lab's own console, still of 0.2.0.
