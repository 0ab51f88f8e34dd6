# 284. A second look at the relay

*2027-01-08.*

## A primary that cannot hear
In a one-way cut, whatever the primary still owed a client kept that client from going round ([X2210](bugs/X2210-a-deaf-primary-put-off-the-detour.md)).

| option | |
|---|---|
| Only a ping's answer counts. | On a narrow path a ping waits behind a long batch, and a crowd would ping without end. |
| The primary sends a silent client no keep-alives. | Its late answers would still revive it. |
| **The primary says that it has not heard the client.** | Only it can tell that from a batch that is still arriving, or a stream that it is not reading. |

**Wrong guess.** At first the primary said so only while it had a request in hand, and 150 seeds passed. An exact replay of an old failure then paused for 10 s: new availabilities revived it.

It costs a waiting client at most one more ping in 0.6 s, and none in a crowd. The pause is rare: with that fault alone, the old code showed it in none of 264 short seeds.
They showed [X2211](bugs/X2211-range-leases-lapsed-before-the-detour.md) instead. Waiting longer for every silent holder would have cured that too, but each dead mount would then cost others twice as much.

## Signed blocks
[249](249-a-relay-that-cannot-read.md) let a relay forge a block with a reader's help. For a program that all may read, anyone with an account is such a reader, so that was a wrong answer ([X2212](bugs/X2212-a-reader-could-forge-a-cached-block.md)).
A store now signs each block's name and SHA-256, and adds its certificate. Readers still call no store. Each pays for one hash and one Ed25519 check a block.
A block is fetched again once repair has moved a copy, since its name covers the copies.

## Why a crowd fetched each block five times
One client that strays is enough to have a block fetched again ([X2213](bugs/X2213-starved-clients-multiplied-the-fetches.md)). These are single runs of `bench hot-file`, with 500 clients, 32 MiB and four relays,
on four cores that had other work. With 250 clients nothing strayed.

| | MiB from the sites | seconds |
|---|--:|--:|
| before | 102 | 56 |
| signed; the keeper is asked again for 20 s by the clock | 120 | 70 |
| for 100 ticks instead, and the limit on sending is for each part | 80 | 57 |
| and a client that meets that limit asks again | 44 | 67 |

The seconds are too noisy to show what signing costs. The case of 1,000 clients was not run again.
A relay that alone stops for 2 s is still left, as it must be, and its blocks are then fetched by others: 60 readers of 100 MiB drew 162 that way, before these changes.
