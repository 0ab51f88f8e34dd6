# L3: on a strict mount, another's `O_EXCL` took an open file's name

- **Found by** the review of 0f0cbb5.
- **Showed:** a colleague's `stat` gave `ENOENT` for a file whose `open` had returned, their exclusive create succeeded, and the first `close` gave `EIO`.
- **Cause:** as [L2](L2-a-recall-runs-out-on-a-resting-user.md): the recall of a hold ran out while the primary kept its holder's changes waiting.
- **Fix:** as L2.
- **Test:** `TestL3...` in `test/writebehind`.
- **Cost:** as L2.
