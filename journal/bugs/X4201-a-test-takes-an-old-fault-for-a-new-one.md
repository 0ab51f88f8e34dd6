# X4201. A test takes one disk's fault for the next

- **Found by:** a whole run of CI on 0317a1d0.
- **Showed:** `TestAMetadataServerOutlivesTheFaultsOfARealFileSystem` wanted the status to say "read-only", and it said that the data folder was empty.
- **Cause:** the test. An aborted disk is read-only too, so its wait ended on the word of the disk that it had just unmounted. The server then told of the empty folder, and a second later of the read-only disk. Each was true when it looked.
- **Fix:** the test waits for word of the empty folder before it mounts the disk again. So its checks are now of that disk.
