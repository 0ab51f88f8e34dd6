# X3172. A frozen S3 gateway undid a later save again

- **Found by:** H1's test, in CI.
- **Showed:** a `PUT` and a `DELETE` whose clients had hung up were carried out when the gateway resumed.
- **Cause:** c5c1dd16 wrapped each request's context, and the wrapper's `Err` did not ask the kernel about the connection.
- **Fix:** the wrappers ask their parent.
- **Test:** `TestH1AFrozenGatewayUndoesNoSaveMadeAtTheOther`, in `test/s3`.
