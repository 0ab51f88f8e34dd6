# 280. The three failures at a thousand nodes

*2027-01-08.*

## The question
Do 1,005 nodes fit on one machine as processes, and what fails there in the burst, the storm and the return? The return has never passed above a few dozen nodes.
The run needs all of an idle machine of 32 cores.

## On one machine
- With 205 nodes the return now passes: 151,200 saves, none failed, the longest took 0.95 s, the site caught up in 32 s, and 50,197 calls had no violation. At f8ca3204 it had failed.
- **1,005 nodes do not fit.** They took 50 GiB, the emulated link ran out of its 20,000 descriptors, up to 3,850 threads were runnable, and 85% of the time went to the kernel.
  73,826 of the burst's 201,600 saves failed. All that were confirmed were read back.

## The question for separate machines
Do the three failures pass at 1,005 nodes when each has enough processor, and when power is really cut? The smallest grid that can say has 25 machines:
four metadata servers, eight with 50 stores each, twelve with 50 mounts each, all of 8 cores, and the witness.
