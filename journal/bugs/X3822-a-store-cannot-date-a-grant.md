# X3822. A read fails because its store cannot date the grant

- **Found by:** a review of the journal, in [X2170](X2170-a-new-grant-was-called-expired.md).
- **Shows:** with no primary, a read through a restarted server gives `EIO` if the stores cannot reach that server.
- **Cause:** the server dates grants by a new clock, which its neighbour does not know.
- **Open.** No fix was tried. The store could ask that server through its neighbour.
- **Test:** `TestX3822...` in `client/files`, marked.
