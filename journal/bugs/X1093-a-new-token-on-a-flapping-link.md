# X1093. On a flapping link, a read with a new token failed at the cut-off site

- **Found by** a tester of the core, in the audit's load (seed 11001). It broke PR8.
- **Showed:** 503 after 5 s, if the link was cut again within a second of healing.
- **Cause:** the near servers were catching up for that second. Each was asked once, and the rest of the time went on waiting for the far ones.
- **Fix:** while any server is silent, those that could not answer are asked again.
- **Cost:** none.
- **Test:** `TestX1093...` in `auth/token/certs`.
