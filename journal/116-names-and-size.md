# 116. The usual names, and what made the code longer

*2027-01-05.*

**Problem.** A storage engineer had to learn about a hundred coined words, and a few objects held most of the state.

## Renaming
| option | |
|---|---|
| by hand, a package at a time | Several changes were under way, and each would have met every renaming as a conflict. |
| a type-aware tool | It reaches no comment, log, metric or document, which had half of the uses. |
| **one script over the whole tree** | Chosen. It treats code and prose apart, and could be replayed on unfinished changes, which then met no conflict. |

**What it got wrong.** It renamed a gRPC handler and not its method. The server embedded gRPC's `Unimplemented` type, so that compiled, and only a
long test of catching up failed. Servers no longer embed that type, so a missing handler does not compile. It also gave one unrelated
"ticket" the name of a handle's signature.

## Trials with newcomers
Two readers who had only the repository were each asked to explain a failover, to find why a save was slow, and to add a feature. Both managed all three.
The first also met a failing test, and a high quantile that was rounded down. The second found that `twinfs slow` missed a shell's saves, and that the journal's lag
missed a stopped server. Those are mended. Both were misled by the stage that is called *link*, which is now explained but not renamed.

## The size
The goal was no more than the 57,400 lines of 3d35acd. **It is missed:** the program has about 96,500, without generated code. Splitting the servers' large objects
added about 900, and a search for dead or repeated code found little. The rest came with what the program now does. The largest parts:

| new since then | |
|---|---|
| leases, caches and write-behind | in `meta/leases`, `client/cache`, `client/blockcache`, `client/metaclient` and `client/files` |
| stores that account for every copy | in `store/disk`, `meta/catalog` and `meta/repair` |
| S3; the file browser and third-party copy | 3,000 lines in `access/s3`; about 1,400 in `access/gateway` |
| earlier versions, and accounts from a directory | in `meta/namespace`, `client/history` and the commands |

Nobody has yet tried to make these smaller. The mount's three kinds of lease on writing (holds, delegations and ranges) are the first place to look.
