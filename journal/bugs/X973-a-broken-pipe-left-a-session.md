# X973. A thousand runs of `twinfs cp FILE - | head` kept their user from changing anything

- **Found by** a tester of [X536](X536-frozen-just-after-a-first-open.md)'s fix, which caused it.
- **Showed:** "has 1024 clients already", for ten minutes, with none running.
- **Cause:** a reader now has a session from its first open, and only `cat` ended that before it died of `SIGPIPE`.
- **Fix:** `cp` does too.
- **Cost:** `cp -v` goes on to the end when its output is closed. Readers that are killed outright, and Go programs that do not close their clients, still count against that limit for ten minutes.
- **Test:** `TestX973...` in `test`.
