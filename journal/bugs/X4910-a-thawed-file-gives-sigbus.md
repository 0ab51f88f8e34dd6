# X4910. A mapping of a file that has been thawed gives SIGBUS

- **Found by:** [a second tester](../673-breaking-lent-directories-acls-and-copies.md), before any release had it.
- **Class:** wrong answer.
- **Showed:** one program had touched an old mapping while its tree was immutable. For a second from then, every mapping of that file on the mount gave `SIGBUS`, even one that was made after `twinfs immutable off` had returned.
- **Cause:** the fix of [X4830](X4830-a-store-to-a-frozen-file-is-lost-in-silence.md) kept the refusal until a timer ended it.
- **Fix:** a refusal fails only the read that asked. Any other asks again.
- **Test:** `TestX4830...` in `test/caching`, which no longer waits after the thaw.
