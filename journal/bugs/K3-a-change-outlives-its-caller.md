# K3. A change whose caller had gone overwrote a later save

- **Found by** earlier reviews, and reproduced by that of 0f0cbb5.
- **Showed.** A job hung in `> file` behind a cut, was killed, and was run again at the other site. When the link healed, the file was emptied. A Go program whose context ended did the same.
- **Cause.** The client went on vouching for the change: it renewed its echo, and sent it again on a new stream. Saves and creations ran in the background, and never heard that their callers had left.
- **Fix.** A change whose context ends is *withdrawn*. Every batch lists the withdrawn ids beside its echo, so the primary learns of them before any echo could revive them.
  A change that does nothing takes the id, at the primary or when the client sends again. Its outcome is remembered, which keeps the order of journal/012 and fences older copies.
  Private saves, changes of size that begin a lease, and creations that were not deferred now end with their callers. Bytes written under a lease are still saved, as the lease orders them.
- **Tests.** `TestK3...` in `test`, `internal/client/files` and `internal/client/metaclient`.
- **Cost.** A new field, `Requests.withdrawn`; a primary of 0.1.0 ignores it, and may still begin a change that it already has. A private handle whose `Sync` is given up cannot save again.
- **What remains.** What was sent before the caller left can begin until its echo ends, within 4 s. No message can overtake it. See [X380](X380-a-change-on-its-way.md).
- **Not chosen.** Hanging up needs no new field, but one impatient caller would cost all the client's users their cache, holds and delegations.
