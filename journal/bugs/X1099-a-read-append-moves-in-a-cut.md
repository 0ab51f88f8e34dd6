# X1099. Appends that a reader has seen can move, if their mount is cut off or frozen

- **Found by** a tester of [X1087](X1087-a-follower-read-appends-that-then-moved.md)'s fix.
- **Shows:** as X1087, if another machine appends while the mount's lease has lapsed.
- **Cause:** the appends are still saved when the mount returns, and then land after the other's.
- **Tried:** saving them before they are shown, which dropped them in a cut ([X1098](X1098-a-read-dropped-appends.md)), and did not help once the cut was known.
- **Fix:** a read saves the appends that it reaches, and gives `EIO` if it cannot. The bytes are kept ([152](../152-appends-are-shown-once-saved.md)).
- **Cost:** in a cut, a program cannot read its own mount's unsaved appends.
- **Tests:** `TestX1099...` and `TestX1098...` in `test`.
