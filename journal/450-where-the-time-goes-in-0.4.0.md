# 450. Where the time goes in 0.4.0

## The question

On one machine, the mounts, the servers and the emulated link share the processors and one disk, so a run there cannot say what limits the main job when each has its own.
With jobs at a centre, under a centre's credential and as an ordinary user: how far is 0.4.0 from the hardware's limit, which machine stops it, and what do the rest wait for?
And what does one slow store, a dead primary or a cut-off site cost?

The smallest grid that can say has 41 machines: four metadata servers of 8 cores, a witness, and twelve stores and 24 clients of 4 cores. [The tool](../docs/job.md) is `twinfs-test job`.
