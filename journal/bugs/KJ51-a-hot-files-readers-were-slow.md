# KJ51. A thousand readers of one file were slow through relays

- **Found by:** a review of the journal, in [311](../311-a-crowd-on-separate-machines.md).
- **Showed:** none had finished after 120 s, and the relays served more than was read.
- **Cause:** a client with a cache of 16 MiB fetched as far ahead, and so evicted its next blocks unread.
- **Fix:** that entry's patch, with which they took 64 to 93 s. A reader fetches ahead by half of the cache at most.
- **Test:** `TestKJ51...` in `files/fetch`.
- **Run:** `twinfs-test bench hot-file` with 30 clients, two relays and 100 MiB took 6.1 s before and 5.4 after. Each block was fetched once. The three fetches at full size were not reproduced, and nothing was done about them.
