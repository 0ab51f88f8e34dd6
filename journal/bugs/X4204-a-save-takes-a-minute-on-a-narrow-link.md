# X4204. A save takes over a minute on a narrow link

- **Found by:** the whole-grid simulation in CI, on seed 179955210097048 at bc5afdc8. It was one of 60 new seeds.
- **Showed:** the link had 2 Mbit/s and a round trip of 99 ms, and a store at each site was read-only. A mount's save took 77 s, where the judge allows 60.
  Servers kept seeming silent across the link, and a site was dropped and rejoined meanwhile. It succeeded, with the file at both sites.
- **Cause:** not traced. Stacks show saves waiting for uploads and for a missing copy. It resembles what [438](../438-large-saves-on-a-narrow-link.md#what-remains) left of [X4111](X4111-a-close-waits-on-a-choked-link.md): such a link still floods.
- **Open.** No fix was tried, and the judge is unchanged. So a new seed can fail CI.
- **Test:** `TestX4204...` in `internal/net/pace` forces the flood, and not the whole save. The governor's least rate is this link's whole rate, so with 120 KB/s that is not paced the queue reaches 2.1 s. A store seems dead after 1.5.
