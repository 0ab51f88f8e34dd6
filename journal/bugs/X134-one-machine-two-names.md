# X134 (open): one machine under two names counts as two

- **Seen:** by a host's name and its address, which `wire.MachineOf` tells apart. Both copies of a single-site save can then go to that machine.
- **Cause:** a machine is known only by the host in a store's address (see K2). The spellings of one IP address now count as one.
- **Test:** `TestX134AHostsNameAndItsAddressAreOneMachine`, marked.
- **Not tried:** having each store report its machine's identity, which changes the table of stores. Names cannot be resolved inside a transaction.
