# X4580. A thawed tree that was closed is read from the kernel's cache

- **Found by:** a reading of the rules for loans, and then two users on one mount.
- **Class:** way in.
- **Showed:** a public tree had a mount of its own. It was thawed, and its top closed with `chmod 700`. While its owner went on using the mount, another user read the same files and listings there.
- **Cause:** a loan ends when someone who has been seen inside is refused. A mount's root needs no look-up, and this mount is sent no opens, so the other user was never seen.
- **Fix:** the servers say in `Attr.narrowed` that the top's rights have changed, and are not open to all. Such a state is not lent. The kernel keeps any listing that it has opened by itself, so that is dropped before each reply.
- **Cost:** programs that still use such a state ask the mount for each name. A plain thaw costs them nothing.
- **Limit:** no term ends a listing. While the mount is stopped, the kernel still lists its top to anyone.
- **Tests:** `TestX4580...` in `test/caching` and `meta/namespace`.
