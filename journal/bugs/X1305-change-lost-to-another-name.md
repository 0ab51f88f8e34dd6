# X1305. A change of attributes that races with an overwrite can still go to the old file (no fault)

- **Found by** [X1304](X1304-chmod-lost-beside-a-put.md)'s fixer, as what that leaves.
- **Shows:** as X1304, if the old file has another hard link. Only a mount is still affected. By reading, it also loses the change if the file is open there,
  and it cannot see the call or has already refused one for that file.
- **Cause:** the server asks only whether the file has any name. FUSE does not say by which name a call came, or whether by a descriptor.
- **Tried:** sending the directory and the name. That fixed the Go client, the commands and the gateways ([X1473](X1473-a-change-by-path-went-to-another-link.md)).
- **Why it is no fault.** A `chmod` by path is two steps, on any Linux file system: the kernel finds the file, and then changes it. A rename over the name can fall between them, and the mode then goes to the old file.
  `rsync` has that race on a local disk. The overwrite here began before the `chmod` returned, so neither is the earlier call, and no promise orders them. No bytes are lost. A `chmod` that begins after the overwrite has returned finds the new file.
  The one difference is that an overwrite copies the old file's mode, as `sed -i` does, which on a local disk also misses a `chmod` that comes after it has read the mode.
- **Rejected:** forwarding changes from the old file to the new. An old descriptor's `fchmod` would then publish the new contents. Refusing to overwrite a file with several links would break `twinfs sync` over a `cp -al` snapshot.
- **Test:** `TestX1305...` in `internal/meta/namespace` pins what happens.
- **Measured:** with a second link, constant PUTs and a round trip of 60 ms, a tester lost 37% of `chmod`s.
- **Attacked:** 60 times, with a second link and an open descriptor, a `chmod` at the other site began as soon as a `PUT` had returned. Each found the new file. The proof stood.

**Since [399](../399-tests-that-asked-for-too-little.md):** the test asserts a refusal again, which [X3394](X3394-a-chmod-went-to-another-link.md) brought to mounts.
