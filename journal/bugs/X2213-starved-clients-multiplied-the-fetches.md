# X2213: starved clients multiplied the relays' fetches

- **Showed:** 1,000 readers of 200 MiB drew 1,020 MiB from the sites. On four cores, 500 readers of 32 MiB drew 102.
- **Cause:** a client whose handshake with a block's keeper ran out of time asked the next relay, which fetched the block too. One that took over 10 s to receive a block was sent to a store.
- **Fix:** after a timeout a client asks the same relay again, until the judge leaves that relay. A refused connection still moves it at once. The 10 s are for each part of a block.
- **Tests:** `TestX2213...`; figures are in [284](../284-a-second-look-at-the-relay.md).
