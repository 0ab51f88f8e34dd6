# X162, X164. A holder's backlog is waited for too briefly, and too long (open)

- **Showed.** In the table of leases. X162: answered work is lost if it is queued for over a minute while another client wants the directory, or for over 5 s while a quota or an account is changed.
  X164, which came with the fix of [L2](L2-a-recall-runs-out-on-a-resting-user.md): a modified client that sends a change a second keeps others from a directory that it holds for that minute.
- **Cause.** One bound serves both. The primary cannot tell a backlog from a pretence: a modified client can send the same bytes at the same pace, with any echo. A longer bound makes X164 worse, and a shorter one X162.
- **Tried.** The minute, and no holds afterwards for nine times as long as was taken.
- **Left to try.** Let answered changes overtake their holder's saves, in the client's window and on a stream of their own, so that a few seconds always suffice. A session's changes are ordered by their one stream today.
- **Tests.** `TestX162...` and `TestX164...` in `internal/meta/leases`, both marked as expected to fail.
