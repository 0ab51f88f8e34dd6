# X261. While every server was slow, every answer was thrown away

- **Found by** a developer, while working on related bugs.
- **Showed:** found while reading, for [X260](X260-a-crowd-that-keeps-redialling.md). With servers that take 3 s over everything, a read gave `EIO` after a minute, and a keep-alive took 33 s.
- **Cause:** a query is taken back from a server that is silent for 1.2 s, and its answer was then ignored. It was asked again, of a server as slow, which also added to their work.
- **Fix:** the first answer counts, whenever it comes, if its server could be asked now: a stale one only while no better is in reach, and a primary's only while it is the primary.
- **Tests:** `TestX261...` in `metaclient`.
- **Cost:** none.
