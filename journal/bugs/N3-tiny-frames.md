# N3: frames of one byte take 35 times their charge

- **Found by** the review of 0f0cbb5.
- **Showed:** an account with a limit of 4 MiB made a server hold 117 MiB.
- **Cause:** only a frame's payload was charged, but gRPC keeps a buffer for each frame of an unfinished message.
- **Fix:** each frame is charged 96 bytes more, until the message in which it ends has been dealt with.
- **Test:** `TestN3AnAccountHoldsNoMoreMemoryThanItsLimitHoweverItCutsItsFrames`.
- **Cost:** 0.6% of an honest client's allowance.
