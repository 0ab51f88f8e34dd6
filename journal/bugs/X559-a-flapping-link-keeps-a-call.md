# X559: a link that flaps can keep a `stat` waiting for over a minute (open)

- **Found by** the simulation, with seed 179922012511767 at f75ebcbb. About one seed in several hundred may meet it, so it can fail CI.
- **Shows:** a site's servers are paused, and its path to the other heals for a second or so every 15 s. Three calls took 65 s, and then gave right answers, flagged. The judge allows 60.
- **Cause** (inferred from the trace): each contact begins a new outage, with a new wait (`dispatcher.fallBack`), and one system call makes several requests in turn.
- **Left to try:** counting outages that are close together as one. Nothing has been tried.
- **Test:** `TestX559...`, which replays that seed, marked as a known bug.
