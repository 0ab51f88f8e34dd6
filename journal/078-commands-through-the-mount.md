# 78. Commands go through the mount

*2027-01-05.*

A centre's users have no credential; the mount has one for them all. `twinfs quota` told them to copy the administrator's. The same review found
that root's mount with Ada's credential made every local user Ada, that all unmapped users shared the files of `nobody` in a root directory of mode
1777, and that any local user could fetch a mount's profiles. The choices below were reasoned, not measured; `test/commands/through_the_mount_test.go` holds them.

## How a command reaches the grid

- *An ioctl.* The kernel names the caller, and it works in any container. But an answer is at most 16 KiB, where a page of accounts is
  1 MiB, and it needs an open directory, which needs a server: `status` would fail just when it is wanted.
- *Extended attributes.* A question is at most 255 bytes, and an answer 64 KiB. Anything larger needs state between calls.
- *The mount runs the command.* Then a process of root's parses anyone's arguments, `--credential` among them.
- *The mount hands out a pass.* Anyone could then carry a centre's authority off the machine.
- **A Unix socket,** on which the kernel names the caller. The mount passes on seven kinds of request, with its own idea of who asks, so the
  servers decide as they do for any call on the mount. The commands' code is the same either way.

The socket is abstract, so a killed mount leaves nothing. Anyone can take an abstract name first, so the name is random, and is read from an attribute
of the mount. The cost is that a container with a network of its own cannot reach it.

An administrator's credential is told more than others, whomever it acts for. So the mount passes on no change but to the trash, and takes others' quotas out of the answer.

## Unmapped users

Giving each a number of their own would leave files whose owner the grid cannot name, charge or remove. Refusing them everything would stop
root from finding a directory to mount, and `df`. So they may read what is open to all, and write nothing. It is one line in the rule for permissions.

## Profiles

Loopback is not private on a login node. A flag would be off on the day that a profile is needed. So the server looks up who owns the other end of the connection.
