# 155. Callers that cannot be seen

*2027-01-08.*

**Problem.** The kernel gives every caller outside the mount's PID namespace the number zero. The mount then cannot tell whose look-ups are whose, so two renames can both win
([X190](bugs/X190-unseen-rename-does-nothing.md)), and it cannot learn their groups or signals. `docs/posix.md` required visible callers, and nothing enforced that.

**Chosen.** They get `EACCES`, and the log says why, once. `--allow-unseen` admits them. Closes, releases, write-back, page faults, `statfs` and a `stat` of the root still pass,
so that nothing accepted is lost, and `df` and `umount` work. Programs in an inner namespace, as in a container under a host's mount, are seen as before.

**Not chosen:** refusing callers that are seen but cannot be traced. That is every caller of an ordinary user's mount under Yama, and all of `io_uring`.

**FIFOs and sockets.** The kernel opens these without asking, so the look-up is the only check. It covered plain `openat` and `connect`, and let `O_PATH`, `openat2` and even a lone `O_EXCL` by.
Now a call that may keep hold of one needs the rights for every use, unless the caller owns it. The cost is that another user's FIFO which one may only read cannot be opened by `openat2` or `io_uring`.
