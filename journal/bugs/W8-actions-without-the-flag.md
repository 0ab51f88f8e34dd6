# W8. A cut-off gateway listed snapshots and links unflagged

- **Found by** independent testing of the gateways.
- **Showed.** It said that there were none, even with `Twinfs-Stale: refuse`.
- **Cause.** Each action had to flag its own answer.
- **Fix.** `reply` flags every action that reads, from the client's count of stale answers.
- **Test.** `TestW8...` in `test/access`.
- **Cost.** None.
