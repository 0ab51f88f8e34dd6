# X4110. A client that wakes from a hidden pause gives old answers, unflagged

- **Found by** a review of the documented limits. It is the clients' half of [KL38](KL38-a-paused-server-gave-old-answers.md).
- **Shows,** in a model only: if a virtual machine's clocks stand still while it is paused, its cache answers for the rest of its lease, up to 1.5 s. No real virtual machine was paused.
- **Cause:** an answer from the cache sends nothing, so the machine's own clocks are all that time the lease.
- **Not tried:** reading the host's clock through `ptp_kvm`, which serves only KVM guests. The kernel at hand lacks it, so nothing could be run.
- **Tried:** asking a server before each answer, which ends the cache. A `stat` at a centre then takes 71 ms, and not 0.1. See [441](../441-five-attempts-at-the-mount.md).
- **Open.**
- **Test:** `TestX4110...` in `client/cache`.
