# X162, X164. A holder's backlog is waited for too briefly, and too long

- **Found by** a tester of the first fixes.
- **Showed.** X162: answered work was lost if it was queued for over a minute while another client wanted the directory, or for over 5 s while a quota or an account was changed. A burst of saves on a narrow path was enough.
  X164, which came with the fix of [L2](L2-a-recall-runs-out-on-a-resting-user.md): a modified client that sends a change a second keeps others from a directory that it holds for that minute.
- **Cause.** Answered work shared one stream with up to 48 MiB of saves, and one bound on a recall serves both the honest and the false.
- **Fix.** A client never has answered work and a backlog together (`metaclient/backlog.go`). It answers nothing while its unfinished changes are over 96 KiB, or over what it has just committed in a quarter of a second if that is more.
  A save that would pass that first waits for all that has been answered, and takes no deferred creation or attributes along. So a steady path of 250 kbit/s meets even the 5 s.
- **Cost.** Behind a backlog, changes wait for the primary as on a strict mount, and the saves of a sudden burst wait for one more commit.
- **No time limit is right for both.** A path can collapse, or the primary stall, just after an answer, for any time. Whoever then looks must wait, or be shown a directory without the change, or have it dropped.
  The second is a wrong answer. And a modified client can send exactly what that honest one does, at the same moments. So whatever time saves the one is given to the other: with a bound X162 remains, and with none X164 lasts for ever.
- **Tried for X164.** The minute, and no holds afterwards for nine times as long as was taken. Then, with this fix in place, a bound of 5 s. That drops the work of a holder whom the primary itself keeps waiting for longer, and the table's `TestO10...` and `TestL2...` fail.
  Counting only the primary's own delays does not help, as a client can always have a change there that awaits its commit. Lost work is the worse of the two, so the minute stays.
- **How they ended.** [The waiter pays](../144-the-waiter-pays.md). X162 is fixed: a live holder's work is never dropped. X164 is refused: the waiter gets `EBUSY`, an administrator can evict the holder, and it can hold only what it could have emptied.
- **Tests.** `TestX162...` and `TestX164...` in `test`, `internal/meta/leases` and `internal/meta/namespace`.
