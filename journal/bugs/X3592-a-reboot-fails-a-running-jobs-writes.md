# X3592. A short reboot fails a running job's writes

- **Found by:** independent testing of the core's fixes.
- **Class:** other promise.
- **Promise:** promises.md: with too few stores, "writing to files waits up to 15 s for a store's restart".
- **Showed:** a site's only store and one of its metadata servers were stopped for 12 s, as by one machine's reboot. A job that was rewriting a file got `EROFS` from `write` after 7 s, and left it cut short.
  The same happens in an outage, if one of the sole site's two stores restarts. Release 0.3.0 saves the whole file in both cases.
- **Cause:** what is left of X3471. `primary.saves` gives `restartPatience` only while all four metadata servers are in sync, and otherwise refuses after 5 s. A `write` then fails at once.
- **Fix:** a shortage of stores refuses only opens. A file that is open takes writes, and each of its uploads waits 15 s before it gives `EROFS`.
- **Test:** `TestX3592AShortageOfStoresRefusesOnlyOpens`.
- **Cost:** if the stores stay away, a writer hears of it from its save, and not from its next `write`.
