# O2: on a full link, a connected site showed an older generation

- **Found by** the review of 0f0cbb5.
- **Showed:** while directories were listed over a link of 2 Mbit/s, `stat` at a returning site gave a flagged old answer, or `EIO`.
- **Cause:** silence was counted in whole messages, of up to 1 MiB. A server whose reply took a second to arrive was suspected, and with both far servers suspect the client took its own site's stale ones.
- **Fix:** a server's second runs from the last part of a long message (`conn.suspectDue`). The transport's probes are too small to count, so a server that answers only those is still suspected.
- **Test:** `TestO2AnOpenSeesTheLastCloseAcrossAFullLink`.
- **Cost:** such a `stat` waits behind the listings: 17 s in the test.
