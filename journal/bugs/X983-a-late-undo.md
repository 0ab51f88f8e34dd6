# X983. A failed write can still truncate a file, beside a program that asks about capabilities (open)

- **Found by** a tester of [X976](X976-a-programs-question-ended-a-suspicion.md)'s fix.
- **Shows:** as X976, if the question is only about the length. With the mount paused for 110 ms at a time, 43 of 2,219 failed writes cut bytes off. With no pause, 2 of about 14,700 did.
- **Cause,** by reading: the wait for the kernel's truncation is by the clock, and can end before that has been handled.
- **Tried:** X552's and X976's fixes. Never clearing an earlier size would close it, but then an unseen program could not lock a file that others have lengthened, and empty it. That was not built.
- **Left to try:** ending the wait only once every request that was queued by then has been handled.
- **Test:** `TestX983...` in `mount`, marked as a known bug. It shows the rule's gap, and not the race itself.
