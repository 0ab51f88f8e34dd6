# X5000. Late word vouches for a dead store

- **Found by:** a review of [711](../711-silence-in-a-storm.md). No release has it, and it was not brought about on a grid.
- **Class:** wrong answer.
- **Showed:** the primary asks a file's stores whether they still run, and settles for a heartbeat that comes meanwhile. Word through a follower counted as one.
  A follower that was held up could deliver it after the store had died, and the file was then called safe at both sites.
- **Fix:** such word only keeps a store from being called silent. An answer to that question needs the store's own heartbeat or reply.
- **Test:** `TestX5000...` in `meta/repair`.
