# 571. Breaking the reads and the small saves

A second reader went through entries 465 to 468 and 485 to 490 before their release.

## Emptying the kernel's cache

[Entry 490](490-the-kernel-keeps-snapshots.md) only let loans run out ([X4560](bugs/X4560-the-kernel-keeps-a-snapshot-that-has-ended.md)).

| way | |
|---|---|
| Empty it before answering a recall | The command would then return only once the cache was empty. But every `mkdir` in the project's top recalls the same subject, and emptying a large cache could outlast the lease. Not built |
| Ask again at each recall | A recall comes before its change, so the answer may still be yes. Not built |
| One message that ends all of the mount's names (`FUSE_NOTIFY_INC_EPOCH`) | It would detach bind mounts and break `getcwd`, in the live tree too. Not built |
| **Ask twice a second while anything is lent** | Chosen. The mount's cache answers, so it costs only the lease. It empties only at a real refusal, and needs nothing new of the protocol |

Names go by `FUSE_EXPIRE_ONLY`, which detaches nothing. A kernel that does not announce that is lent no names. The messages are sent twice, since the kernel may take a reply's term after the first.
The terms remain for a mount that is frozen or cut off. Like a drop of pages, an expiry waits for the mount's own replies, so none is sent while the servers merely do not answer.

**What is left.** Whoever has a node open can still `fstat` it, as on a local disk. Through an administrator's bind mount, a user who has never reached the mount sees the names that others have been lent, if their modes allow.
