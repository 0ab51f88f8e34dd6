# X243: X240 remains for release 0.1.0's Go client

- **Found by** a tester of the first fixes.
- **Showed:** a file is open, a version is restored, the file saves, and another client overwrites the restored bytes. Reads of them are refused. By reading, inline ones could be shown as zeros.
- **Cause:** it came with G6's fix. That client ignores the amended grant of [X240](X240-restored-bytes-stay-hidden.md), and so kept a layout that its grant's renewals blanked.
- **Fix:** such a layout is marked as withheld, which that client does not keep. It asks again, at once after a lock and at its next read after a save, and gets a layout with its grant. Newer clients see `Layout.with_grant`, and go on as before.
- **Left:** if another client saves between its save and that read, the read fails with `ESTALE`, as it always did for that client beyond a file's first 64 extents. No server can make it ask sooner. Upgrading the client ends it.
- **Tests:** `TestX243AnOlderClientIsShownNoLayoutThatItsGrantHides`, and for what is left `TestX243AnOlderClientReadsRestoredBytesThatHaveGoneAgain`, marked. Neither runs that release's client, whose conduct is known by reading.
- **Cost:** one more field in protocol 5. For that client, any save by another in that moment now fails the read.
- **Ended:** that client can no longer connect, since [protocol 4 has gone](../130-retiring-a-protocol.md). The marked test went with it.
