# H7. Signed chunks were saved with no signature checked

- **Found by** the review of 0f0cbb5.
- **Showed.** A body that lacked its final chunk got 200, whatever its signature.
- **Cause.** versitygw checks a chunk when it reads the next one's header, and takes the body's end for the last.
- **Fix.** Its reader is never told of the body's end, but given an error. So it ends well only at a final chunk that it has checked.
- **Test.** `TestH7...` in `test/s3`.
- **Cost.** None.
