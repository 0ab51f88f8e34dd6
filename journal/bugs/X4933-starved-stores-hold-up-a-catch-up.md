# X4933. Starved stores hold up a catch-up

- **Found by:** a site's return under 1,980 saves a second, [at 1,005 nodes](../681-three-failures-before-0.5.0.md). A quarter of each site's stores were on a machine that had 60 to 68% stolen.
- **Showed:** of 346,000 single-site files, about 120 a second were copied for a minute, and live saves' p99 was 3.5 to 4.6 s. Once the load had ended, the rest took 70 s, in fits. No save failed, and nothing was lost.
  On calmer hosts, 163,500 were copied in 28 s under the same load.
- **Cause,** as reproduced with slow disks: a batch draws on many stores, so nearly every one waited for a slow store, and was taken for a sign of choking. The throttle then allows one at a time.
- **Fix:** [repair goes round the stores that are marked as slow](../721-repair-goes-round-slow-stores.md), and the blobs that need one have batches of their own. It was not run again at 1,005 nodes.
- **Test:** `TestX4933...` in `meta/repair` and `client/storeclient`.
