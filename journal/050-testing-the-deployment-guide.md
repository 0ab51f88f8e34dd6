# 50. Following the guide to the letter

*2027-01-04.*

The deployment guide was written from trials that ran as root and by hand, and the units had never met systemd. So the
guide and the runbook's page on a lost site were followed as written, corrected, and followed again on fresh machines.
The second time, the commands were cut out of the guide's text by a script, with only names changed.

## Where

- **Fourteen one-core machines,** 9 ms apart, with no systemd. Northgate's five servers were destroyed under load and
  rebuilt on new machines. Then Southmere's were destroyed, so that every read came from the rebuilt site.
- **One emulated Debian 12 machine** (systemd 252, Linux 6.1) with all eleven units, a gateway, the console and the fstab line.

The two have not been combined: the units have not run on separate machines.

| pass | rebuilt on | recorded calls | violations | files read back by checksum |
|---|---|---|---|---|
| first | five new addresses | 117,755 | 0 | 1,206 of 1,206 |
| second | four new addresses and one old | 151,354 | 0 | 1,206 of 1,206 |

Half of those files were saved while the site was gone. The first pass's record of calls spans the rebuilding and the
second loss; the second ended before the rebuilding. Under systemd, the grid came back by itself after a reboot and
after the emulator was killed, and a restore, an added store and a restart of each server in turn worked.

## What was wrong

| what happened | now |
|---|---|
| No unit started. Nothing made the user or `/srv/twinfs`, and the credential was root's. The error said to copy it again | the guide does these, and the errors say which is missing |
| With `x-systemd.automount`, the first use hung | see below |
| `systemctl start` succeeded for a gateway that could not run | it and the console tell systemd when they listen |
| The runbook waited for `/readyz`, which the guide's grid did not serve | the guide gives every node a metrics port |
| A half-started new grid's status suggested `twinfs promote` | it names the voters that it waits for |
| With a site dead, status promised a catch-up in "88 s", from the pace of copying within the other | no estimate until both sites are in |
| A client with the old `cluster.toml` worked after the rebuilding, and lost the primary at the switchover | the runbook says so; nothing detects it yet |
| `twinfs quota`, which `EDQUOT` sends users to, refused a login with scopes | it shows their own, and a project by name |

Two more were found by reading. `twinfs node add` put a store's data under `/etc`, where its unit cannot write; it now
follows the site's other stores. And Debian maps a machine's own name to 127.0.1.1, so a node would have listened where
no other could reach it. A node with such a name now listens on every interface. Doing so always would stop several
nodes sharing a port on one machine, and open nodes on networks that nobody named.

## The automount

While an automount is pending, the kernel blocks every process that touches the directory, except those in the process
group of the automounter. The mount helper started the daemon in a new session, so the daemon waited for itself. It now
leaves the group only once it has mounted.

The guide uses an automount because a plain mount is tried once. With the metadata servers stopped, a use gave "No such
device", and the first use after their return worked.
