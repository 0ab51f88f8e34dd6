# 104. Third-party copy, and the grids' tools

*2027-01-05.*

**Problem.** `davix-ls`, `gfal-ls` and `gfal-copy -r` got 400, and FTS could not have a gateway fetch or send a file. All that follows was found with davix 0.8.4 and gfal2 2.21.

**The 400.** Davix asks for `<resourcetype><collection/></resourcetype>`, and `x/net/webdav` refuses a property with anything inside it. The gateway now keeps only the names. We also
answer davix's `LCGDM:mode`, without which it shows every file as 0777. Our first answer had only the permissions, and turned every directory into a file: it is a whole `st_mode`.

**Where a gateway may connect.** A user chooses the address, and a gateway sits inside a site's firewall.

- Refusing private addresses needs no list, but storage elements often have such addresses, and much that is public should not be reached either.
- A list of names, checked for the first request only, lets any listed server that redirects lead anywhere.
- A list of names, checked at every redirect, with HTTPS only. We took this. Since the certificate must match the name, a name that is made to resolve elsewhere gains nothing.

The gateway shows no credential of its own, so a user reaches only what their own token does.

**Redirects are followed by hand.** `net/http` turns a `PUT` that gets a 302 into a `GET`, whose 200 would pass for success, and drops the token that a head node's disk servers need.

**A pull is a `PUT`** whose body comes from elsewhere, so it has the same promises and quotas. An answer with neither a length nor chunks is refused, since its end cannot be told from a break.

**What we got wrong.** A `Destination` on the gateway itself was taken for a plain WebDAV copy. `gfal-copy` then saw no markers, called it a failure, and deleted the copy; with `-r` it still exited with 0.
The headers now decide. And two self-signed certificates with the subject `127.0.0.1` cannot both be trusted by OpenSSL, so the subject is now the gateway's name.

**Not done:** X.509 delegation and macaroons, which WLCG is leaving for tokens; several streams; revocation lists. The tests run it between two gateways, and against a small server that misbehaves. By hand, pulls and pushes of 0 and 50 MiB with
`RequireChecksumVerification: true` worked against XRootD 5.5.3, and XRootD pulled from a gateway. dCache and FTS were not tried.
