# 5. How `twinfs up` keeps its processes and ports

*2027-01-04.*

The lab runs a whole grid on one machine, and kills and restarts its nodes. Its faults must look like real ones, and
it must leave nothing behind. All these choices were reasoned, not measured.

**Ports.** A killed node's port is free until the node returns. Asking the kernel for a free port gives one from the
range that outgoing connections use, and a second grid could pick it too. So ports come from 10000 to 32000, and each
is reserved by a Unix socket in the abstract namespace, which disappears with its owner. A resumed grid keeps the
ports that are still free and replaces the rest. Handing listening sockets to the children was rejected: a killed
node would then accept connections in place of refusing them.

**Children die with the lab,** by PR_SET_PDEATHSIG. That follows the parent's thread and not its process, so each
child is started and waited for on a locked thread. A pipe that children watch would not end a paused one.

**Killing a site** sends SIGSTOP to all its servers and then SIGKILL. With SIGKILL alone, the last to die could see
the first one's connections reset, which no real power cut allows.

**A killed mount stays mounted** and gives errors. Unmounting it would expose the bare folder, where writes succeed
and are saved nowhere.

**Nothing is restarted by itself.** A lab that did so would hide crashes from tests.
