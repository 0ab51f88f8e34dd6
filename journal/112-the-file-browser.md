# 112. The file browser

*2027-01-05.*

**Problem.** A browser got a list of bare links, and only after its user had pasted a token into a password box. The options were reasoned; what is said of chromium was seen in `test/access/browser_test.go`.

**One static page.** Pages made on the server need no script, but an upload's progress does, and every name would then be escaped in two places. A framework needs a build step. So there is one document,
the same for every address, whose script asks for JSON and changes things by WebDAV. It therefore has no rights, promises or quotas of its own to get wrong. Its script and style are inline and named by hash in its
policy, since `'self'` is an origin at which any user can store a file. Trusted Types are required and no policy is defined, so a slip that made markup from a name would throw.

**Even a file's address gives the page,** when a person goes there (`Sec-Fetch-Mode: navigate`). The fifth promise says that a stale read is flagged, and a person never sees a header. The page's downloads refuse a
stale copy until its user accepts it. `Accept: text/html` would not do as the sign, since Java's HTTP client sends that.

**Where the tokens live.** In the script's storage, any slip gives them away, and a plain download could not carry one. In a table at the gateway, a restart logs everyone out and two gateways cannot share a name.
So they are in `HttpOnly` cookies with the `__Host-` prefix, split where they are too long for one. Cookies are sent unasked, as passwords and certificates already were, so every request but `GET`, `HEAD` and
`OPTIONS` must come from the gateway's own origin. `SameSite` alone would trust every other host of a university. The client is a public one, with PKCE, since `cluster.toml` is handed to users and can hold no secret.

**Where each file is safe** is not in a listing, and working it out for a directory of 250,000 would make the page slow for all. The page draws 200 rows, and asks about those. On a grid from `twinfs up`, on a busy machine, chromium
showed a folder of 6 with its sites in 0.09 to 0.11 s, and one of 50,000 in 0.76 to 0.96 s (three loads each).

**Downloads** of up to 128 MiB go through the page, which can then say why one failed. Larger ones would have to fit in memory, and are left to the browser.

**What we found.** With tokens of 8 s, a request that waited out a cut of the link outlasted its token, and was told that all four servers were out of reach. It now gets 401, on which the page renews the token and asks again.
A token with scopes could list a deleted file and not restore it; that now counts as a rename from where it was.

**Left as it is.** A transfer still ends with the token that began it. Letting a newer token prolong it would also prolong a thief's. The page renews before a large one instead.
