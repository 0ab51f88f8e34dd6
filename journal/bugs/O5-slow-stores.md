# O5 = P6: stores that were only slow gave EIO

- **Found by** the review of 0f0cbb5.
- **Showed:** 901 of 1,000 new clients failed to read a file from busy stores that were listed as up. Saves failed after 15 s.
- **Cause:** a store is given up after 1.5 s of silence, and every such try used up a read's 4 s or a save's 15. Only a refusal of the handshake counted as life, and only for reads.
- **Fix:** tries cost none of that patience while a store that matters is only slow (`storeclient/slow.go`): it takes connections, and has lately turned the client away, or answered after being given up,
  or is listed as up while its site's metadata servers answer this client. One that keeps answering late is allowed 4.5 s of silence. Parts of a long reply count as life, and a read's patience runs from its last byte.
- **Tests:** `TestO5AStoreThatIsListedAsUpIsWaitedFor` and the audit's `stores_that_are_slow_but_alive_cause_no_error`.
- **Cost:** such waits last up to ten minutes. A store that hangs for good just after being slow costs 4.5 s and not 1.5, and `EIO` for its only copies comes up to two minutes later.
  The first read of a hung store's only copy waits 10 s more.
- **Failed first:** believing the list at each moment. Under a crowd the heartbeats are late too, and 783 of 1,000 reads met a store that was listed as down for a few seconds.
- **Failed next, as O15:** allowing 30 s after a refusal. 5 to 9 of 1,000 reads still failed, at stores that were unlisted for up to 89 s, and too crowded even to refuse for up to 87.
  A read now allows two minutes (`TestO15AJobThatStartsOnBusyStoresIsOnlySlow`). The other cause was [X191](X191-second-connection-to-a-busy-store.md).
  Allowing as long after a late answer failed too: in the simulation, a read at stores that were paused twice took over a minute.
- **The rest of O15:** 1 of 1,000 reads still failed in about half the runs. We had guessed that both stores were unlisted, but in a run whose logs were kept, one was listed as up, and the read's handshake there had run out of time.
  By reading: a ping was then answered on another connection, and the next handshake's 30 s in the kernel's queue counted as a failure. A read now waits that out. It also allows two minutes for a store whose heartbeats went on
  12 s after its answers stopped, which a hung store's do not. The test then passed three times of three, and `TestO15AStoreThatIsTooBusyToSaySoIsWaitedFor` has both cases.
- **Left:** such stores' heartbeats were late by up to 30 s, so a site whose stores are all that overloaded could be dropped. A store that gives nobody any sign of life cannot be told from one that hangs.
