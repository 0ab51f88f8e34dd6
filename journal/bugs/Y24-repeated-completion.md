# Y24. A repeated S3 completion confirmed an object on one machine

- **Found by** independent testing of saves across outages.
- **Showed:** a completion was sent again after a site's death, and got 200. One store's loss then lost the object.
- **Cause:** the gateway answered as soon as it could see the object.
- **Fix:** it first syncs the object.
- **Test:** `TestY24ARepeatedCompletionInAnOutageWaitsForASecondMachine`.
