# X4721. A call was sent round twice, and its program got ESTALE

- **Found by** reading. One freeze of a real mount under 64 threads did not hit it. It was never released.
- **Showed:** an `unlink` or a `rename` gave `ESTALE`, with nothing changed, if its mount stood still for 10 s between the two walks.
- **Cause:** the kernel gives one more try. The record of that try ends with time, and none is made when a look-up gives the `ESTALE`.
- **Fix:** the walk itself notes each `ESTALE`, and is then never postponed.
- **Cost:** none.
- **Test:** `TestX4721ACallIsSentRoundOnlyOnceHoweverLongThatTakes`, which went with the second walk into [a patch](../patches/541-second-walks.patch).
