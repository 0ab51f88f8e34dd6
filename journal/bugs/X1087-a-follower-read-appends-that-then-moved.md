# X1087. `tail -f` showed some lines twice and missed others, in a log of two machines

- **Found by** a tester of the clients.
- **Showed:** on a mount that had unsaved appends to the file, with no fault. The file itself was right.
- **Cause:** reads showed those appends at the file's end. Another machine's save then took that place, and they moved on.
- **Fix:** a read that reaches such appends first takes a lease on the whole file, so that nobody can come before them (`files/appends.go`).
- **Tried first:** saving them, which was [X1098](X1098-a-read-dropped-appends.md).
- **Cost:** a round trip or two for that read, and for another machine's next append. As a cut begins, such a read waits until the mount has noticed.
- **Left:** [X1099](X1099-a-read-append-moves-in-a-cut.md), whose fix replaced this one.
- **Test:** `TestX1087...` in `test`.
