# B7. With a POSIX rule in `TZ`, local times were taken for UTC

- **Found by** independent testing of the commands.
- **Showed.** With `TZ=JST-9`, a rollback went to another time than `date` had shown.
- **Cause.** Go's `time.Local` is UTC unless `TZ` names a zone file.
- **Fix.** The program makes a zone of such a rule as it starts, so times are both read and shown by it.
- **Test.** `TestB7...` in `internal/base/human`.
- **Cost.** None.
