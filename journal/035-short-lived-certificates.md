# 35. Tokens are exchanged for short-lived certificates

*2027-01-04.*

## The problem
Users arrive with OpenID, WLCG or SciTokens tokens, and through a gateway. Servers know their peers only by
certificate, and bind sessions, handle signatures and grants to that. Scopes name paths, but requests name inodes.

## Who is the user?
All reasoned, not measured.

| option | outcome |
|---|---|
| Send the token on every connection | Every store would need issuers' keys, and a second way to know a peer. |
| A login service with the authority's key, or an intermediate | A new secret that can be anyone, and a new service that must survive the loss of a site. |
| Derive a signing key from the seal key | Stores have that key, and would gain the namespace. |
| A gateway with a centre's credential, which acts for all | A master key on the machine that is most exposed. |
| **A metadata server signs a short certificate with its own key** | Chosen. It is trusted with everything already. There are four, and a cut-off one can do it too. |

That short certificate is the *short-lived certificate*. It carries its signer's certificate, so the handshake still has one certificate
and stores did not change. It is renewed when a connection is made near its end. Servers already hang up at expiry, so
that needs no timer.

For a client certificate we would rather have the gateway pass on proof of the handshake, but Go's TLS does not expose
the signature. It passes on the certificate, which limits a thief to the users who have come that way.

## Where is the file?
| option | outcome |
|---|---|
| Seal the rights into the handle signature at look-up | Free at each request, but a file that is moved out of the scope stays within reach. |
| Resolve scopes to inodes when the certificate is made | Fails for paths that do not exist yet, which is the usual case for a job's output. |
| **Climb to the root at each request** | Chosen. Inodes know their parents. It costs a read for each level, and callers without scopes a comparison. |

The holder's name includes a digest of the scopes. Without that, a narrow token could guess the number of its user's
unconfined session, and get that session's grant from a keep-alive. The price is that a mount cannot change scopes.

The check refuses operations that it does not know. That does not cover a new flag on an old one: a look-up that also
opens was added meanwhile, and went round it. So grants and inline bytes are also cut down where they are made.
