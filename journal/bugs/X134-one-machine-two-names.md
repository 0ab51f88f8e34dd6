# X134: one machine under two names counted as two

- **Found by** a tester of the first fixes.
- **Seen:** by a host's name and its address, which `wire.MachineOf` tells apart. Both copies of a single-site save could then go to that machine.
- **Cause:** a machine is known only by the host in a node's address (see K2).
- **Fix:** a node claims its machine under that name as it starts (`Grid.ClaimMachine`). It refuses to run if one of the same site and role runs there under another, and says what to change.
  Resolving names would miss a machine with two addresses. `/etc/machine-id` is shared by cloned machines, and the kernel's boot ID changes.
- **Tests:** `TestX134...`. They replace one that asked `MachineOf` to resolve names, which it cannot do inside a transaction.
- **Cost:** such a grid's `cluster.toml` must be put right before both nodes run again. No format changes. Loopback addresses are exempt, so the lab works as before.
- **Not covered:** virtual machines, and containers with their own networks, are taken for machines. A node of release 0.1.0 makes no claim.
