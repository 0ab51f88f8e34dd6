# 429. Servers tell of flagged answers

[413](413-what-the-net-does-not-give-up.md) spared an outage's file only if the client that destroyed it had had a flagged answer. But a script that copies with one command and removes with the next is two clients (X3790).
That entry turned the wider rule down for its cost. The cost is a refusal that one command ends, and the other choice is a loss.

| how the primary learns of the answer | outcome |
|---|---|
| It assumes one in every absence. | Reasoned only. Every restart and every dead site would hold room too, though they flag nothing. |
| The client says so in any later request. | Reasoned only. A command has exited by the heal. |
| The server writes it down, and the primary commits it. | Reasoned only. It would outlast a power cut, but puts a write before a flagged read, when disks may hang, and adds two formats. |
| **Servers pass it on in their gossip.** | Chosen. Gossip comes before a rejoin, nothing is stored, and 0.3.0 ignores the field. |

Each server repeats what it has heard, so the word outlasts restarts one by one. It tells the time left, less a minute or two. Told exactly, each message's delay would put the end off for ever.
The word is lost if all who have it restart together. The misled client's own word, from 413, still counts then.

A changed symbolic link may lead to any file, so sparing for it would stop every deletion from freeing room. That was left (X4081).
