# X1367. S3 removed an implied directory that had been given a set-group-ID bit

- **Found by** a tester of the clients.
- **Showed.** It went with its last key, though one with a mode of its own is to stay.
- **Cause.** Only the nine permission bits were compared.
- **Fix.** The special bits are too, and the group where that is inherited. A changed owner alone does not keep it, as nothing records who made it.
- **Test.** `TestX1367...` in `test/s3`.
- **Cost.** None.
