# X558: a store can be removed from under a reader that is silent through a failover (open)

- **Found by** X557's fixer, by reading.
- **Shows:** as [X580](X580-remove-before-an-overwrite.md): the read fails, with an error.
- **Cause:** a new primary does not know what a silent session has open.
- **Tried:** waiting for every such session, which was [X557](X557-remove-waits-for-killed-commands.md).
- **Left to try:** recording in a session's row that it has ever had a pinned hold for reading.
- **Test:** `TestX558...`, marked as a known bug.
