# 711. Silence in a storm

**Problem.** In a storm at 1,005 nodes, [the far site's stores kept falling silent](bugs/X4934-far-stores-fall-silent-in-a-storm.md).

**The trace.** On the machines of [710](710-what-is-slow-at-a-thousand-nodes.md), 384 writers saved files of 4 to 32 MiB from a centre, with 1 Gbit/s each way between the sites.
That link gives each machine a queue of its own. The pacer's probes pass between metadata servers, so they saw a queue of 0.3 ms, and it allowed 3.6 GB/s on a link of 0.125.
A connection from a machine of stores took 57 ms, against 10, and once 3.1 s. Each of those machines resent about 1,100 packets a second. So heartbeats did not wait in a queue, as had been guessed. They were lost, and TCP doubled its wait each time.
A store does go round a silent path, but only after 2 s, and the primary gives it 3 from its last heartbeat.

| option | |
|---|---|
| Senders report their own queues to the pacer | The root. But one starved machine, or one full uplink, would then slow a whole site. Not built |
| `TCP_THIN_LINEAR_TIMEOUTS` | Linux applies it only after slow start, which a quiet BBR connection never leaves. That is from memory of its source, and was not tried |
| Go round sooner | Every failover would bring each store's handshakes on a new primary |
| A longer silence | Dead stores would be trusted for longer |
| **While a heartbeat is late, the store sends word through a follower** | Chosen. It takes connections that exist, and a server's queue |

The word only renews a heartbeat that this primary has had, from the same incarnation, with a sound disk. It waits for protocol 8.

| | times that a store was called silent | the most stolen from a machine of stores |
|---|--:|--:|
| before | 99 | 15% |
| after | 0 | 17% |

In [three later storms](712-the-three-failures-on-0.5.0.md) the count was 2, 0 and 0.

## The last files

The link was busy for 23 s, but in each of five storms a few files took 30 to 65 s. That had looked like uploads that were not moved. The sockets showed otherwise.
After losing a third of their packets, those connections' BBR had taken the path for one that is policed, and paced them at 0.7 to 2 Mbit/s while they delivered at 35 to 98. It keeps to that for a number of round trips, and with these tunnels' packets of 60,000 bytes each took a third of a second.
With ordinary packets it should last well under a second, but that was not run. Nothing was changed.
