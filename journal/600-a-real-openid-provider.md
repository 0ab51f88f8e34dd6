# 600. A real OpenID provider

*2027-01-10.*

Signing in had run only against the project's own issuer, which shares its authors' assumptions. conda-forge has no provider, and Debian has Glewlwyd.
`TestSigningInWithARealProvider` runs `twinfs login` and a browser's login against it, with scopes, expiry, refresh tokens that work once, and withdrawal.

| met | now |
|---|---|
| It refused every browser's login, for want of a `nonce`. That is optional with a code, but a provider may demand it. | One is sent, and an ID token with another is refused. |
| It ignores `audience`, and takes only RFC 8707's `resource`. Without that, a token's audience is its list of scopes. | Left: the test names that list among `audiences`. Other providers were not at hand to show that `resource` does no harm. |
| Its package failed to install in two tries of three, and would start a server with a well-known password. | CI unpacks it. |
