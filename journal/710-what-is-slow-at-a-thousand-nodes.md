# 710. What is slow at a thousand nodes

## The question

[At 1,005 nodes](681-three-failures-before-0.5.0.md) this build saved a third as fast as 0.3.0 had, but on other hosts. Is that the code, and if so which part?
So many nodes [do not fit on one machine](280-three-failures-at-a-thousand-nodes.md), and 205 do not show it. So the builds run in turn on the same 25 machines.
