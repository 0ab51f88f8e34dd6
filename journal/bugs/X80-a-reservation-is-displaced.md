# X80. A seventeenth reservation displaced the first

- **Found by** a developer, while working on related bugs.
- **Showed.** In the namespace's rules: after 16 more names had been reserved in a directory, another session could take a reserved name. Its maker was on the kernel's last try, so its `open` would give `ESTALE`. Not seen on a mount.
- **Cause.** A directory keeps 16 reservations, and one more displaced the oldest.
- **Fix.** One more is refused with `Reserved`, for which a client waits.
- **Test.** `TestX80AReservationIsKeptHoweverManyOthersAreAskedFor`.
- **Cost.** A create that has lost a race waits for room. A modified client that may write in the directory can make that 30 s, after which the create goes on unreserved; it could already keep any one name so.
