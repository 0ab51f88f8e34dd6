# X1099. Appends that a reader has seen can move, if their mount is cut off or frozen (open)

- **Found by** a tester of [X1087](X1087-a-follower-read-appends-that-then-moved.md)'s fix.
- **Shows:** as X1087, if another machine appends while the mount's lease has lapsed.
- **Cause:** the appends are still saved when the mount returns, and then land after the other's.
- **Tried:** saving them before they are shown, which dropped them in a cut ([X1098](X1098-a-read-dropped-appends.md)), and did not help once the cut was known.
- **Why it stays:** a mount that cannot save must hide them from its own readers, drop them when it returns, keep all other appenders waiting, or let them move. Only the last leaves the file right and writable.
- **Test:** `TestX1099...` in `test`, marked as a known bug.
