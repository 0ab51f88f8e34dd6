# KJ26. An authority's folder that is put back from an old copy forgets revocations

- **Found by** a review of what the journal admits.
- **Shows** (read). A restore or a forced promotion then revives a revoked credential of `admin/admin`, a gateway or a node. Those of users, centres and other administrators are refused in any case.
- **Why it stands.** A revocation is in the metadata and in that folder. It comes back only if both return to before it, and then nothing is left that knows of it.
  To refuse all such credentials would stop the stores that the restore needs. After putting the folder back, revoke them again.
- **Test.** It is open as X3627: `TestX3627...` is expected to fail.
- **Tried:** see [entry 427](../427-four-short-attempts-at-old-ways-in.md).
