# W5. Deleting a key that gave 404 removed a link to a directory

- **Found by** independent testing of the gateways.
- **Showed.** Every key below the link then gave 404.
- **Cause.** A deletion with no condition unlinked whatever had the name.
- **Fix.** It takes only what shows as a file, or a link that leads nowhere. A client that empties a bucket may delete a file before the link to it, and that key would come back with the next such file.
- **Test.** `TestW5...` in `test/s3`.
- **Cost.** As for W4.
