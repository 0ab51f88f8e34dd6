# 681. The three failures before 0.5.0

## The question

The three failures last ran at 1,005 nodes [on 0.3.0](320-three-failures-on-the-release.md), and two of those records were of one mount. Do they pass on this build, with records from several mounts on several machines?
So many nodes [do not fit on one machine](280-three-failures-at-a-thousand-nodes.md), so this needs the same 25.
