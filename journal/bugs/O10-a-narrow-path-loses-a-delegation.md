# O10. On a narrow path, another's listing lost what was written behind

- **Found by** the review of 0f0cbb5.
- **Showed.** A job closed 100 small files over 16 Mbit/s, and someone listed the directory. Closes gave `EIO`, and a `mkdir` was gone.
- **Cause.** The mount's renewals and answered changes were queued behind its inline bytes. The primary saw no renewal, and ended the delegation, though the stream was delivering all the time.
- **Fix.** The recall of a hold or a delegation runs from the arrival of its holder's last change, parked or not. A mount that dies is still given up after 1.5 s.
- **Tests.** `TestO10...` in `test` and `internal/meta/leases`.
- **Cost.** Whoever looks waits for the backlog. That is bounded at a minute, as in [L2](L2-a-recall-runs-out-on-a-resting-user.md), so a longer backlog still counts as a cut ([X162](X162-a-very-long-backlog-is-lost.md)).
