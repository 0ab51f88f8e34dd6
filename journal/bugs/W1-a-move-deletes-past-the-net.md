# W1. A `MOVE` or `COPY` onto a folder deleted its tree for good

- **Found by** independent testing of the gateways.
- **Showed.** The files were in no trash. Nor was a file that a `MOVE`, `COPY` or `PUT` replaced.
- **Cause.** Only `Remove` could ask for the safety net, and only `DELETE` did.
- **Fix.** As for W10. `Rename` and `Create` can ask too, so a replacement is still one commit.
- **Test.** `TestW1...` in `test/access`.
- **Cost.** Two fields in the protocol, which a primary of 0.3.0 ignores. Room, as for W10.
