# X4870. A command took a late server for a silent one

- **Found by:** a whole run of CI, in `TestWhatAForcedPromotionGaveUpIsSalvaged`.
- **Showed:** `twinfs node release` was refused, as "southmere-meta1 does not answer", a second after that server had caught up.
- **Cause:** once the primary had answered, the others had 200 ms, over connections that the command had only just made. The test's other grid was filling the same two cores.
  The run's log of that server was not kept, so this is an inference. `status`, `switchover` and `backup` went by the same survey.
- **Also:** the tests' wait for a healthy grid could end on the primary's word alone, before it had noticed that a server had restarted.
- **Fix:** a command that asks once waits up to 1.5 s for each server that the primary hears. The wait for health needs every server's own answer. The test that failed is unchanged.
- **Test:** `TestX4870...`.
