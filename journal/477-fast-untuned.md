# 477. Fast untuned

*2027-01-10.* The published rates rested on huge packets and tuned TCP. With Linux's defaults, CUBIC slows down for each lost packet, starts slowly after a pause, and has a send buffer of 4 MiB. [Journal 475](475-bytes-at-the-networks-speed.md) has the figures.

| choice | why |
|---|---|
| A connection of 1 ms or more takes BBR, if it had CUBIC or Reno | BBR ignores stray losses, and the kernel does not restart it after a pause. Any other algorithm was somebody's choice |
| Its send buffer is fixed at 32 MiB, and so is a dialler's receive buffer | Fixing one ends the kernel's own tuning, and an ordinary user may be given far less than was asked. So it is done only where it beats that tuning |
| A server's receive buffers are left alone | They would have to be set on the listener, for all of 10,000 clients |
| The packages allow BBR, and raise the buffers' limits | The servers have no capabilities. Making BBR the default would change other programs' connections |

Over loopback nothing changes, so the lab and the simulation do not exercise this.

**Saying when TCP is the limit.** Only a sender can tell. After each second of sending, a long connection reads the kernel's counts. TCP is blamed if writes were blocked for half of the time, no queue had built up on the path,
and either a buffer was full for half of the time or packets were lost without BBR. A store's heartbeat has its last finding, and a client's goes in the header of its next upload.
With CUBIC locked, at 1,500 bytes and 0.01%, `twinfs status` named the loss. The two buffers' causes have only a unit test.

A slow reader fills its window too, and the message says so. A metadata server's findings reach only its metrics.
