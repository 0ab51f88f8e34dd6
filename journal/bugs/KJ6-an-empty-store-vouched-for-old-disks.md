# KJ6. An empty store vouched for a sole site's old disks

- **Found by** a review of [the journal](../135-the-stores-remember.md), and reproduced in the simulation.
- **Showed:** a sole site had two stores, and only one recorded the other site's return. That site went on alone. The one store was then wiped, and its site's servers and the witness came back on old disks. They voted, beside the site that had gone on.
- **Cause:** at a site of one or two stores, an empty one was passed over as soon as the rest of that site had answered.
- **Fix:** it is passed over only when nobody is left to ask: every voter has been heard, and over half of the stores at both sites.
- **Test:** `TestKJ6...` in `internal/testing/sim`.
- **Cost:** if such a sole site loses a store's disk while its servers and the witness all restart, it waits for the other site, or for `twinfs promote`.
