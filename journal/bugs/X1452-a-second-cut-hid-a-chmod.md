# X1452. In a second cut, `stat` hid a change that both sites had confirmed

- **Found by** a tester of [X1380](X1380-two-saves-of-one-number-were-mixed.md)'s fix, which brought it. It broke PR27.
- **Showed:** a file was opened at a cut-off site and stayed open. After the heal it was given a new mode, owner, time or link. In the next cut, `stat` on that mount gave the old ones.
- **Cause:** attributes that did not agree with a flagged base were dropped, and nothing remembered that.
- **Fix:** if they have a later ctime, the base is outdated. They are shown, and the file is asked for again, as after a heal. If the clocks have stepped back, that waits for the next open.
- **Cost:** one request, and the file's cached pages.
- **Test:** `TestX1452...` in `files`.
