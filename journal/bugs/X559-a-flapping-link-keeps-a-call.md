# X559: a link that flapped could keep a `stat` waiting for over a minute

- **Found by** the simulation, with seed 179922012511767 at f75ebcbb.
- **Showed:** a site's servers are paused, and its path to the other heals for a second or so every 15 s. Three calls took 65 s, and then gave right answers, flagged. The judge allows 60.
- **Cause:** a read that no server can answer waits 30 s for one that still accepts connections ([O4](O4-busy-metadata-servers.md)). That ran from *any* server's last sign of life.
  So each glimpse of the other site began another 30 s for the paused ones, and one system call makes several requests in turn. In the trace, reads first fail 30.0 s after the last glimpse that was heard.
- **Fix:** the wait runs from when a server that accepts connections was last heard, or last taken to be live. The same seed's reads now fail once the other site no longer takes a connection, 11 s after a glimpse.
  When a flagged answer may be given has not changed.
- **Cost:** a read that would have been answered at the next glimpse may get `EIO`.
- **Considered:** counting outages that are close together as one. Clients of servers that are busy, and answer now and then, would get `EIO`, which is O4.
- **Tests:** `TestX559...` in `metaclient`, and another in `test`, which replays the seed.
