# X4112. A `PUT` gives up on a slow failover

- **Found by:** the table of faults, under the race detector.
- **Promise:** changes wait out a failover, and are refused only after about 7 s (promises.md).
- **Showed:** a site died, and its failover took over 4 s. A `PUT` got 503, with "the answer might be stale".
- **Cause:** a gateway looks at a name before it changes it. That read settles for a stale answer after 4 s, which the change then refuses.
- **Fix:** both gateways first wait for a current server, for as long as a change would (`Client.AwaitCurrent`). It sends nothing while there is one. A server that stops being current between that and the read still gives the early refusal.
- **Test:** `TestX4112...` in `test/access`, which failed without the fix. The S3 gateway's half has none of its own.
