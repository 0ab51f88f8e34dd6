# X558: a store could be removed from under a reader that was silent through a failover

- **Found by** X557's fixer, by reading.
- **Showed:** as [X580](X580-remove-before-an-overwrite.md): the read failed, with an error.
- **Cause:** a new primary did not know what a silent session has open.
- **Tried first:** waiting for every such session, which was [X557](X557-remove-waits-for-killed-commands.md).
- **Fix:** the primary records which files each session has reported a pinned hold on, and the next goes by that until the session reports or ends.
- **Test:** `TestX558...` in `meta/sessions`. It replaces one that only asserted the opposite of X557's.
- **Cost:** a new kind of key, and a small write whenever a session's report has other pinned files than its last.
  A command that is killed before a failover delays the removal of its own files' stores until `session_autoclose`, and of any store if it had over 64 open.
- **Since:** [X977](X977-a-readers-later-open.md) made the record a flag, and [X1021](X1021-a-failover-just-after-a-pin.md) has it written before the open returns.
- **Not covered:** a handle that was opened under a primary of release 0.1.0.
