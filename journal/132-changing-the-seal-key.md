# Changing the seal key

Every metadata server and store has the key that seals grants, receipts and signatures. Whoever stole one machine's credential could seal for as long as the grid lived,
even after that machine had been replaced.

| option, reasoned but for the last | |
|---|---|
| The primary hands out new keys | they would be in the journal, the backups, and on every follower's disk. A store that restarts at a cut-off site needs them before it serves |
| A key's number in each seal | signatures have 64 bits and none to spare, and at most two keys are ever accepted, so trying both is as good |
| Two steps | a server that seals with the new key before all accept it fails saves and reads |
| **Three steps, in the credentials' files** | those are already installed by the operator, and taken up without a restart |

A server's certificate shows which step it has taken. The command dials each, which also makes it read its file, and refuses to go on until all agree.

**What it costs.** Three rounds of copying files. Dropping the old key must end all that was sealed with it, since a thief can make the same: share links, and the sessions and open files
of clients from before the second step. Nothing reseals those in the meantime, so mounts have to be restarted between the second step and the third.
