# 320. The three failures on the release

*2027-01-09.*

## The question
[Entry 280](280-three-failures-at-a-thousand-nodes.md) ran the three failures at 1,005 nodes on two older commits, and large uploads have changed since.
Do all three pass on one build, that of 0.3.0 (2346cb3f), and how many files a second do 60 and 600 mounts save?
So many nodes do not fit on one machine of 32 cores, so this needs the same 25 machines.
