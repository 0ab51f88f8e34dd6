# G10: padded messages are kept whole

- **Found by** the review of 0f0cbb5.
- **Showed:** 40 messages from one user made the primary keep 602 MiB.
- **Cause:** awaited positions and reports of open files outlast their request's charge, and were kept with their unknown fields.
- **Fix:** only their numbers are kept. The other parts that outlast a request (lost changes, callbacks, lock questions) were read, and are copied already.
- **Test:** `TestG10APaddedMessageIsNotKeptBeyondItsAccountsLimit`.
- **Cost:** none.
