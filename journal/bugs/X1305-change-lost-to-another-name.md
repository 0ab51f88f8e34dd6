# X1305. A change of attributes that races with an overwrite can still go to the old file (open)

- **Found by** [X1304](X1304-chmod-lost-beside-a-put.md)'s fixer, as what that leaves.
- **Shows:** as X1304, if the old file has another hard link. Only a mount is still affected. By reading, it also loses the change if the file is open there,
  and it cannot see the call or has already refused one for that file.
- **Cause:** the server asks only whether the file has any name. FUSE does not say by which name a call came, or whether by a descriptor.
- **Tried:** sending the directory and the name. That fixed the Go client, the commands and the gateways ([X1473](X1473-a-change-by-path-went-to-another-link.md)).
- **Left to try:** having a mount guess the name from its last look-up. A wrong guess would refuse a good call. It has not been built.
- **Test:** `TestX1305...` in `internal/meta/namespace`, marked as a known bug.
- **Measured:** with a second link, constant PUTs and a round trip of 60 ms, a tester lost 37% of `chmod`s.
