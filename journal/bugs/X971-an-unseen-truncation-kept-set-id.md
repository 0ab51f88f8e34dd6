# X971. An unseen truncation to the same size succeeded without doing all that it should

- **Found by** a tester of [X913](X913-an-unseen-truncation-cut-nothing.md)'s fix. It came with X552's.
- **Showed:** it left set-ID bits. Through a descriptor that had outlived its right to write, it left another mount's unsaved bytes.
- **Cause:** it is stood in for by setting the time, which clears no bit, and whose refusal was ignored.
- **Fix:** it fails in both cases.
- **Cost:** those give `EIO`, where the mount cannot see the caller. Since [X1281](X1281-lengthening-a-set-id-file.md), the first clears the bits instead.
- **Test:** `TestX971...` in `test`, for the first. The second was rerun by hand.
